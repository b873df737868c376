#!/usr/bin/env bash
# Usage: benchmarks/handoff/compare.sh [CASE...]
# Runs custody and its baselines in turn on this machine, with all traffic on loopback. Linux only.
# Cases: rate (against etcd), cpu and bytes (against the bare move), put, fragment. The default is all.
# The data is written below TMPDIR, which needs 30 GB. The cases need 32 cores and 32 GB of memory.
# Environment: ROUND_COUNT (3).
set -euo pipefail
cd "$(dirname "$0")"
programs=$(mktemp -d)
trap 'rm -rf "$programs"' EXIT
go build -o "$programs/" ./...
CGO_ENABLED=0 go -C ../.. build -o "$programs/" ./cmd/custody

run_custody() {
  echo "custody bench $*"
  "$programs/custody" bench --peers 100 --verify 0.01 "$@" 2>/dev/null |
    grep -E '^(load|  handoffs|  CPU|  per payload|  two-copy|  fullest|    latency|violations|VIOLATION)'
}

run_case() {
  local quiet=(--reads 0 --writes 0)
  local three_epochs=(--objects 100000 --epoch 10s --warmup 30s --duration 10s "${quiet[@]}")
  case $1 in
  rate)
    go build -o "$programs/etcd" go.etcd.io/etcd/server/v3
    "$programs/etcdswap" -etcd "$programs/etcd"
    run_custody --objects 2000000 --epoch 8s
    ;;
  cpu)
    "$programs/baremove" -size 4096 -batch 64
    run_custody --objects 1300000 --epoch 5s "${quiet[@]}"
    ;;
  bytes)
    "$programs/baremove" -size 200000 -batch 16
    run_custody --sizes lognormal --objects 30000 --epoch 3s "${quiet[@]}"
    ;;
  put)
    run_custody "${three_epochs[@]}"
    run_custody "${three_epochs[@]}" --load put
    ;;
  fragment) run_custody "${three_epochs[@]}" --fragment 0.3 ;;
  *)
    echo "unknown case $1, expected rate, cpu, bytes, put or fragment" >&2
    return 2
    ;;
  esac
}

(($# > 0)) || set -- rate cpu bytes put fragment
for round in $(seq "${ROUND_COUNT:-3}"); do
  for name in "$@"; do
    echo "== $name, round $round"
    run_case "$name"
  done
done
