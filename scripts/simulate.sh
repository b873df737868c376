#!/usr/bin/env bash
# Runs simulator seeds in parallel processes, and prints each failure and the totals.
# Usage: scripts/simulate.sh [SEED_COUNT [FIRST_SEED [PROCESS_COUNT [TEST_NAME]]]]
set -euo pipefail
cd "$(dirname "$0")/.."
seed_count=${1:-10000}
first_seed=${2:-1001}
process_count=${3:-$(getconf _NPROCESSORS_ONLN)}
test_name=${4:-TestSeeds} # Or TestRecoverySeeds, TestSleepingWitnessSeeds or TestRevocationSeeds.
chunk_size=200

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
go test -c -o "$work_directory/simulator.test" ./test/simulator

end_seed=$((first_seed + seed_count))
exit_code=0
# A run is single-threaded, and its garbage is short-lived.
for ((seed = first_seed; seed < end_seed; seed += chunk_size)); do
  echo "$seed $((end_seed - seed < chunk_size ? end_seed - seed : chunk_size))"
done | GOMAXPROCS=1 GOGC=800 xargs -n 2 -P "$process_count" sh -c \
  '"$0/simulator.test" -test.v -test.run "^$1$" -first-seed "$2" -seed-count "$3" >"$0/$2.log" 2>&1' \
  "$work_directory" "$test_name" || exit_code=1

cat "$work_directory"/*.log | awk '
  sub(/^ *[a-z_]+\.go:[0-9]+: total /, "") { split($0, fields, ": "); totals[fields[1]] += fields[2]; next }
  !/^(=== RUN|--- PASS|--- FAIL|PASS$|FAIL$)/ { print }
  END { fflush(); for (name in totals) printf "total %s: %.0f\n", name, totals[name] | "sort" }'
exit "$exit_code"
