#!/usr/bin/env bash
# Runs one machine's part of a many-machine benchmark. docs/benchmark.md describes the procedure.
#
# Usage: fleet-run.sh SETTINGS_FILE MACHINE_INDEX HOST DATA_DIRECTORY OUTPUT_DIRECTORY STEP [ARGUMENT...]
#
# SETTINGS_FILE is a shell file in the directory of 'custody init --no-peer-directories'. It sets:
#   binary, seed, object_count, sizes   the custody binary, and the dataset of 'custody bench'
#   machine_count, shard_count          machines from shard_count on run peers but no load generator
#   load_mode                           bulk, or groups if there are nearly as many shards as groups
#   read_rate, write_rate               totals per second
#   churn_percent                       peers that vanish per hour
# Times are seconds since 1970. Steps:
#   create                  creates this machine's data directories
#   start                   starts each peer that is neither running nor removed
#   load                    stores this machine's share of the objects
#   run START END           reads, writes and samples
#   churn START END         kills peers; half return after 45 s, and new peers replace the rest
#   switch-off END          kills each peer as soon as it logs that its evacuation is complete
#   verify SHARE            reads back that share of this machine's objects, and every overwritten one
#   audit                   audits this machine's share of the groups and peers
set -euo pipefail
archive_directory=$(dirname "$1") machine_index=$2 host=$3 data_directory=$4 output_directory=$5 step=$6
# shellcheck source=/dev/null
source "$1"
shift 6
peers_directory=$data_directory/peers logs_directory=$data_directory/logs
export XDG_CACHE_HOME=$data_directory/cache
first_joiner_port=9000
return_delay=45

record_event() { echo "$(date +%s.%3N) $*" >>"$output_directory/events"; }

sleep_until() { sleep "$(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))"; }

is_running() { [[ -f $logs_directory/$1.pid ]] && grep -qsaF "$peers_directory/$1" "/proc/$(<"$logs_directory/$1.pid")/cmdline"; }

start_peer() {
  "$binary" peer --data-dir "$peers_directory/$1" >>"$logs_directory/$1.log" 2>&1 </dev/null &
  echo $! >"$logs_directory/$1.pid"
}

kill_peer() { if is_running "$1"; then kill -KILL "$(<"$logs_directory/$1.pid")"; fi; }

# Prints the peers that the run has not removed for good.
list_peers() {
  local path
  for path in "$peers_directory"/*; do [[ -f $logs_directory/${path##*/}.removed ]] || echo "${path##*/}"; done
}

remove_peer() {
  touch "$logs_directory/$1.removed"
  kill_peer "$1"
}

run_bench() {
  ((machine_index < shard_count)) || return 0
  local name=$1
  shift
  "$binary" bench --profile "$archive_directory/admin.toml" --seed "$seed" --objects "$object_count" --sizes "$sizes" \
    --shard "$machine_index/$shard_count" --state "$data_directory/bench.state" --out "$output_directory/$name.result" \
    --expect-faults "$@" >"$data_directory/$name.log" 2>&1
}

replace_peer() {
  local name=joiner-$2 port=$((first_joiner_port + $2))
  remove_peer "$1"
  record_event removed "$1" "$("$binary" inspect --data-dir "$peers_directory/$1" --json | wc -l)"
  "$binary" invite --profile "$archive_directory/admin.toml" --role peer --domain "$host" --out "$data_directory/$name.invitation"
  "$binary" join --invite "$data_directory/$name.invitation" --data-dir "$peers_directory/$name" --listen ":$port" --advertise "$host:$port"
  start_peer "$name"
}

# The fleet's failures are evenly spaced, and consecutive ones fall on distant machines.
run_churn() {
  local start=$1 end=$2 stride=37 number instant names name
  local hourly_count=$(($(list_peers | wc -l) * machine_count * churn_percent / 100))
  for ((number = 0; (instant = start + number * 3600 / hourly_count) < end; number++)); do
    ((number * stride % machine_count == machine_index)) || continue
    sleep_until "$instant"
    mapfile -t names < <(list_peers)
    name=${names[RANDOM % ${#names[@]}]}
    if (((number + number / machine_count) % 2)); then
      replace_peer "$name" "$number" &
    else
      kill_peer "$name"
      record_event killed "$name"
      (sleep "$return_delay" && start_peer "$name") &
    fi
  done
  wait
}

switch_off_empty_peers() {
  local path name
  while ((EPOCHSECONDS < $1)); do
    while read -r path; do
      name=$(basename "$path" .log)
      [[ -f $logs_directory/$name.removed ]] && continue
      remove_peer "$name"
      grep 'evacuation' "$path" >>"$output_directory/evacuations"
      record_event switched-off "$name" "$("$binary" inspect --data-dir "$peers_directory/$name" --json | wc -l)"
    done < <(grep -l 'evacuation complete' "$logs_directory"/*.log)
    sleep 1
  done
}

case $step in
  create)
    "$binary" host --dir "$data_directory" --bundle "$archive_directory/founders.bundle" --address "$host" --create-only
    mkdir -p "$logs_directory"
    ;;
  start) for name in $(list_peers); do is_running "$name" || start_peer "$name"; done ;;
  load) run_bench load --phases load --load "$load_mode" ;;
  run)
    run_bench run --phases run --start "$1" --warmup 0s --duration "$(($2 - $1))s" --interval 5s --reads "$read_rate" --writes "$write_rate"
    ;;
  churn) run_churn "$1" "$2" ;;
  switch-off) switch_off_empty_peers "$1" ;;
  verify) run_bench verify --phases verify --verify "$1" --concurrency 1 ;;
  audit) run_bench audit --phases audit ;;
  *)
    echo "unknown step '$step'" >&2
    exit 2
    ;;
esac
