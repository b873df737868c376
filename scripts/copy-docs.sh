#!/usr/bin/env bash
# Copies the documentation of a release archive, and every file that it links to, directly or not.
# Usage: scripts/copy-docs.sh OUTPUT_DIRECTORY
set -euo pipefail
output_directory=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."

copy_with_link_targets() {
  local path=$1 target
  [[ -f $output_directory/$path ]] && return
  if [[ -d $path ]]; then
    for target in "$path"/*; do
      copy_with_link_targets "$target"
    done
    return
  fi
  mkdir -p "$output_directory/$(dirname "$path")"
  cp "$path" "$output_directory/$path"
  if [[ $path == *.md ]]; then
    while read -r target; do
      copy_with_link_targets "$(dirname "$path")/$target"
    done < <(grep -oE '\]\([^)#]+' "$path" | cut -c3- | grep -v :)
  fi
}

for path in README.md CHANGELOG.md LICENSE docs; do
  copy_with_link_targets "$path"
done
