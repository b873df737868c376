#!/usr/bin/env bash
# Builds a release archive for each supported platform, and SHA256SUMS.
# Usage: [PLATFORMS="OS/ARCHITECTURE..."] scripts/build-release.sh [VERSION [OUTPUT_DIRECTORY]]
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
version=${1:-$(git -C "$repository" describe --tags --always --dirty)}
mkdir -p "${2:-$repository/dist}"
output_directory=$(cd "${2:-$repository/dist}" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

archives=()
for platform in ${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64}; do
  system=${platform%/*} architecture=${platform#*/}
  name=custody-$version-$system-$architecture
  contents=$staging_directory/$name
  mkdir "$contents"
  CGO_ENABLED=0 GOOS=$system GOARCH=$architecture go build -C "$repository" -trimpath \
    -ldflags "-s -w -X custody/internal/base/version.release=$version" -o "$contents/" ./cmd/custody
  "$repository/scripts/copy-docs.sh" "$contents"
  if [[ $system == linux ]]; then
    cp "$repository"/packaging/{custody.service,custody-shutdown.conf} "$contents/"
  fi
  if [[ $system == windows ]]; then
    archives+=("$name.zip")
    rm -f "$output_directory/$name.zip"
    (cd "$staging_directory" && zip -qr "$output_directory/$name.zip" "$name")
  else
    archives+=("$name.tar.gz")
    tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  fi
done

cd "$output_directory"
shasum -a 256 "${archives[@]}" | tee SHA256SUMS
