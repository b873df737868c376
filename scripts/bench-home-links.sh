#!/usr/bin/env bash
# Runs the scenarios on emulated home links side by side, and prints one row for each.
# docs/benchmark.md and internal/bench/doc.go explain the columns. It needs jq, nft, about 24 cores, 20 GB of disk and 5 minutes.
#
# Usage: scripts/bench-home-links.sh CUSTODY [BENCH_FLAG...]
#
#   SCENARIOS         names from the list below (default: all)
#   EPOCH_SECONDS     default 60; the warm-up lasts one epoch
#   EPOCH_COUNT       measured epochs of the scenarios without a storm (default 2)
#   OUTPUT_DIRECTORY  receives each report and progress log (default: a new temporary one)
set -euo pipefail
custody=${1:?the custody executable is missing}
shift
epoch=${EPOCH_SECONDS:-60}
duration=$((epoch * ${EPOCH_COUNT:-2}))
output_directory=${OUTPUT_DIRECTORY:-$(mktemp -d)}
mkdir -p "$output_directory"

declare -A scenario_flags=(
  [home]="--links home --duration ${duration}s"
  [full]="--links home --duration ${duration}s --objects $((epoch * 250))"
  [household]="--links home --duration ${duration}s --household-upload 0.25 --household-download 0.125"
  [hot]="--links home --duration ${duration}s --hot-reads 180"
  [mixed]="--links mixed --duration ${duration}s"
  [symmetric]="--links symmetric --duration ${duration}s"
  [storm]="--links home --scenario storm"
  [hot-storm]="--links home --scenario storm --hot-reads 180"
  [mixed-storm]="--links mixed --scenario storm"
)
read -ra scenarios <<<"${SCENARIOS:-home full household hot mixed symmetric storm hot-storm mixed-storm}"

for name in "${scenarios[@]}"; do
  read -ra flags <<<"${scenario_flags[$name]}"
  timeout --signal INT --kill-after 10 $((3 * epoch + duration + 120)) \
    "$custody" bench --json --seed 1 --epoch "${epoch}s" --interval 2s "${flags[@]}" "$@" \
    >"$output_directory/$name.json" 2>"$output_directory/$name.log" &
done
wait

# shellcheck disable=SC2016 # The variables are those of jq.
row_filter='
  def format($scale): if . == null then "-" else . * $scale | round / $scale end;
  def divide($dividend; $divisor): if $dividend and $divisor and $divisor > 0 then $dividend / $divisor else null end;
  (.figures // [] | from_entries) as $figures | .run as $run | ($run.series.read_not_evacuated // $run.reads) as $reads |
  [ ([.warmup, $run | .longest_sampled_tenure_seconds] | max | format(10)),
    ($run.links.rotation_percent_of_goodput | format(10)),
    ($figures.storm_max_excess_seconds | format(10)),
    (divide($reads.p50_milliseconds; $run.series.plain_get.p50_milliseconds) | format(100)),
    (divide($reads.p99_milliseconds; $run.series.plain_get.p99_milliseconds) | format(100)),
    ($run.two_copy_window_p99_milliseconds | format(1)),
    $run.failed_handoff_count,
    ($run.network_bytes_per_payload_byte | format(1000)),
    ($run.peer_cpu_percent_of_core | format(100)),
    ($run.peer_resident_megabytes | format(1)),
    ($run.max_peer_resident_megabytes | format(1)),
    (.links.late_packet_percent | format(10)),
    (.violations | length) ] | join(" ")'
print_row() { printf '%-11s %6s %8s %7s %5s %5s %7s %6s %6s %5s %3s %5s %5s %s\n' "$@"; }

print_row scenario hold_s goodput% excess_s p50_x p99_x 2copy_ms failed bytes cpu% MB maxMB late% violations
for name in "${scenarios[@]}"; do
  if read -ra row < <(jq -r "select(.run) | $row_filter" "$output_directory/$name.json"); then
    print_row "$name" "${row[@]}"
  else
    printf '%-11s did not finish: %.150s\n' "$name" "$(jq -c '.error // empty' "$output_directory/$name.json")$(tail -n 1 "$output_directory/$name.log")"
  fi
done
