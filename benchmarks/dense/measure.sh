#!/usr/bin/env bash
# Usage: benchmarks/dense/measure.sh OBJECT_COUNT ROTATION_EPOCH[,ROTATION_EPOCH...] [BENCH_FLAG...]
# Loads a local archive, waits for its parity, and only then shortens the epoch and measures the rotation, at each epoch in turn.
# A plain "custody bench" loads at the short epoch, so its load and its first stripes compete with the rotation.
# Environment: PARITY (on), and that of ../local_archive.sh, whose EPOCH applies to the load.
set -euo pipefail
object_count=${1:?OBJECT_COUNT is missing} rotation_epochs=${2:?ROTATION_EPOCH is missing}
shift 2
# shellcheck source=benchmarks/local_archive.sh
source "$(dirname "$0")/../local_archive.sh"
start_archive --witnesses 5 --parity "${PARITY:-on}"
export CUSTODY_PROFILE=$run_directory/archive/admin.toml
seed=$RANDOM

run_bench() { ./custody bench --profile "$CUSTODY_PROFILE" --state bench.state --seed "$seed" --objects "$object_count" "$@"; }

SECONDS=0
run_bench --phases load
if [[ ${PARITY:-on} == on ]]; then
  run_bench --phases protect
  echo "protected $SECONDS s after the start of the load"
fi
exit_code=0
for epoch in ${rotation_epochs//,/ }; do
  ./custody settings set "epoch=$epoch"
  run_bench --phases run "$@" || exit_code=$?
done
run_bench --phases verify,audit --verify 0.01 "$@"
exit "$exit_code"
