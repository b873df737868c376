#!/usr/bin/env bash
# Usage: benchmarks/writes/measure.sh INTERFACE:CONCURRENCY:SIZE:DURATION[:PAUSE]...
# Runs each case on one local archive, such as s3:64:4096:20s or put:1:200000:5s:100ms. INTERFACE is package, s3 or put.
# It prints the rate and the latency of confirmed writes, the documents whose parity is undispersed after the last write,
# the time until none is, and the CPU time of the archive's processes for each write until then. It reads every document back.
# Requires go and jq on PATH. Environment: that of ../local_archive.sh.
set -euo pipefail
# shellcheck source=benchmarks/local_archive.sh
source "$(dirname "$0")/../local_archive.sh"
go -C "$repository" build -o "$run_directory/writes" ./benchmarks/writes
start_archive

sum_cpu_ticks() {
  # shellcheck disable=SC2046
  awk '{ total += $14 + $15 } END { print total }' $(printf '/proc/%s/stat ' "${server_pids[0]}" $(pgrep --parent "${server_pids[0]}"))
}

count_undispersed() {
  { ./custody status --json --profile archive/admin.toml || true; } | jq '.unprotected_count + (.undispersed_count // 0)'
}

for case in "$@"; do
  IFS=: read -r interface concurrency size duration pause <<<"$case"
  start_ticks=$(sum_cpu_ticks)
  result=$(./writes -interface "$interface" -gateway "$gateway_address" -concurrency "$concurrency" -size "$size" -duration "$duration" -pause "${pause:-0s}" -names names)
  ended_at=$EPOCHREALTIME
  backlog=$(count_undispersed)
  remaining=$backlog
  while ((remaining > 0)); do
    sleep 0.2
    remaining=$(count_undispersed)
  done
  awk -v case="$case" -v result="$result" -v backlog="$backlog" -v started="$ended_at" -v ended="$EPOCHREALTIME" -v ticks="$(($(sum_cpu_ticks) - start_ticks))" -v hertz="$(getconf CLK_TCK)" \
    'BEGIN { printf "%s: %s; %d undispersed for %.1f s; %.1f ms of CPU for each\n", case, result, backlog, ended - started, 1000 * ticks / hertz / result }'
  ./writes -verify -size "$size" -names names
done
