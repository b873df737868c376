#!/usr/bin/env bash
# Builds the product of one commit with the benchmark of another, so that an older
# wire version gets the same network, workload and figures as the current one.
#
# Usage: scripts/build-baseline.sh OUTPUT [PRODUCT_COMMIT [BENCH_COMMIT]]
#
# The default product is ebe09b5 after its packages and identifiers were renamed. The default
# benchmark is the first with the home network, because later ones use later interfaces.
set -euo pipefail
output=$(realpath -m "${1:?the path of the executable to write is missing}")
cd "$(dirname "$0")/.."
product_commit=${2:-812c015}
bench_commit=${3:-$(git log --diff-filter=A --format=%h -- internal/bench/links.go)}

tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git archive "$product_commit" | tar -x -C "$tree" --exclude internal/bench
git archive "$bench_commit" internal/bench internal/operator/localarchive 'internal/cli/bench*.go' | tar -x -C "$tree"
go -C "$tree" build -o "$output" ./cmd/custody
