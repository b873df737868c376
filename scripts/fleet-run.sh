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
#   protect                 waits until this machine's share of the groups has no unprotected document
#   run START END           reads, writes and samples
#   churn START END         kills peers; half return after 45 s, and new peers replace the rest
#   depart START END        replaces the first peer of this machine that gets a write of its load generator, once that write is confirmed
#   switch-off END          kills each peer as soon as it logs that its evacuation is complete
#   verify SHARE FILE       reads back that share of this machine's objects, every overwritten one, and those in FILE,
#                           which concatenates the output files "departed" of all machines; no read may be refused
#   audit                   audits this machine's share of the groups and peers
#   sample END              records the machine's processor, disk and network counters every 2 s
#   profile NAME SECONDS    records the processor profile of three peers
#   profile-heap NAME       records the heap profile of the peer with the most resident memory
set -euo pipefail
archive_directory=$(dirname "$1") machine_index=$2 host=$3 data_directory=$4 output_directory=$5 step=$6
# shellcheck source=/dev/null
source "$1"
shift 6
peers_directory=$data_directory/peers logs_directory=$data_directory/logs
export XDG_CACHE_HOME=$data_directory/cache
profile=$data_directory/generator.toml
first_joiner_port=9000 departure_number=999 first_metrics_port=7000 profiled_peer_count=3
return_delay=45

record_event() { echo "$(date +%s.%3N) $*" >>"$output_directory/events"; }

sleep_until() { sleep "$(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))"; }

is_running() { [[ -f $logs_directory/$1.pid ]] && grep -qsaF "$peers_directory/$1" "/proc/$(<"$logs_directory/$1.pid")/cmdline"; }

start_peer() {
  "$binary" peer --data-dir "$peers_directory/$1" "${@:2}" >>"$logs_directory/$1.log" 2>&1 </dev/null &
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
  local name=$1 status=0
  shift
  # Clients with one identity would share their contacts.
  [[ -f $profile ]] || "$binary" invite --profile "$archive_directory/admin.toml" --role admin --out "$profile" >/dev/null
  record_event begin "$name"
  "$binary" bench --profile "$profile" --seed "$seed" --objects "$object_count" --sizes "$sizes" \
    --shard "$machine_index/$shard_count" --state "$data_directory/bench.state" --out "$output_directory/$name.result" \
    "$@" >"$data_directory/$name.log" 2>&1 || status=$?
  record_event end "$name" $status
  return $status
}

start_peers() {
  local name index=0
  for name in $(list_peers); do
    is_running "$name" || start_peer "$name" --metrics "127.0.0.1:$((first_metrics_port + index))"
    ((++index))
  done
}

# A peer that has been killed or restarted has no profile.
record_profiles() {
  local index
  for ((index = 0; index < profiled_peer_count; index++)); do
    curl -sf -o "$output_directory/$1-$index.pprof" "http://127.0.0.1:$((first_metrics_port + index))/debug/pprof/profile?seconds=$2" &
  done
  wait
}

record_heap_profile() {
  local kilobytes address
  read -r kilobytes address < <(ps -o rss=,args= -p "$(cat "$logs_directory"/*.pid | paste -sd,)" | awk '/--metrics/ { print $1, $NF }' | sort -n | tail -1)
  record_event largest "$1" "$kilobytes"
  curl -sf -o "$output_directory/$1.heap" "http://$address/debug/pprof/heap"
}

# Each line has the time; the machine's user, system, idle, iowait, interrupt and steal ticks; the ticks of the peers and of the
# load generator that are running; the bytes sent; and the bytes and busy milliseconds of the disks.
sample_machine() {
  while ((EPOCHSECONDS < $1)); do
    cat /proc/[0-9]*/stat 2>/dev/null | awk -v time="$EPOCHREALTIME" -v peer_pids="$(cat "$logs_directory"/*.pid)" '
      BEGIN { split(peer_pids, pids); for (i in pids) is_peer[pids[i]] = 1 }
      FILENAME == "/proc/stat" { if ($1 == "cpu") cpu = $2 + $3 " " $4 " " $5 " " $6 " " $7 + $8 " " $9; next }
      FILENAME == "/proc/net/dev" { if ($1 ~ /:$/ && $1 != "lo:" && $10 > sent) sent = $10; next }
      FILENAME == "/proc/diskstats" { if ($3 ~ /^([sv]d[a-z]|nvme.n.)$/) { written += 512 * $10; busy += $13 }; next }
      $2 ~ /custody/ { ticks[$1 in is_peer] += $14 + $15 }
      END { printf "%.1f %s %.0f %.0f %.0f %.0f %.0f\n", time, cpu, ticks[1], ticks[0], sent, written, busy }' - /proc/stat /proc/net/dev /proc/diskstats || true
    sleep 2
  done >>"$output_directory/samples"
}

replace_peer() {
  local name=joiner-$2 port=$((first_joiner_port + $2))
  remove_peer "$1"
  "$binary" inspect --data-dir "$peers_directory/$1" --json >"$data_directory/$1.copies"
  record_event removed "$1" "$(wc -l <"$data_directory/$1.copies")"
  sed -nE '/"kind":"document"/s/.*"object_id":"([^"]*)".*/\1/p' "$data_directory/$1.copies" >>"$output_directory/departed"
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

# One write in machine_count goes to the machine of its load generator, so the fleet has up to write_rate / machine_count departures a second.
replace_holder_of_write() {
  ((machine_index < shard_count)) || return 0
  local object peer path
  sleep_until "$1"
  while read -r object peer; do
    path=$(grep -l "^ready: peer $peer " "$logs_directory"/*.log) || continue
    [[ -f ${path%.log}.removed ]] && continue
    replace_peer "$(basename "$path" .log)" $departure_number
    record_event departed-after-write "$peer" "$object"
    return
  done < <(timeout "$(($2 > EPOCHSECONDS ? $2 - EPOCHSECONDS : 1))" tail -n 0 -F "$data_directory/run.log" | sed -unE 's/.*wrote object (\S+) to peer (\S+)$/\1 \2/p')
}

switch_off_empty_peers() {
  local path name
  while ((EPOCHSECONDS < $1)); do
    while read -r path; do
      name=$(basename "$path" .log)
      [[ -f $logs_directory/$name.removed ]] && continue
      remove_peer "$name"
      record_event switched-off "$name" "$("$binary" inspect --data-dir "$peers_directory/$name" --json | wc -l)"
    done < <(grep -l 'evacuation complete' "$logs_directory"/*.log)
    grep -h 'msg="evacuation' "$logs_directory"/*.log >"$output_directory/evacuations" || true
    sleep 1
  done
}

case $step in
  create)
    "$binary" host --dir "$data_directory" --bundle "$archive_directory/founders.bundle" --address "$host" --create-only
    mkdir -p "$logs_directory"
    ;;
  start) start_peers ;;
  load) run_bench load --phases load --load "$load_mode" ;;
  protect) run_bench protect --phases protect ;;
  run)
    run_bench run --phases run --expect-faults --start "$1" --warmup 0s --duration "$(($2 - $1))s" --interval 5s --reads "$read_rate" --writes "$write_rate" \
      --print-holders
    ;;
  churn) run_churn "$1" "$2" ;;
  depart) replace_holder_of_write "$1" "$2" ;;
  switch-off) switch_off_empty_peers "$1" ;;
  # Each decoding read needs about eight new connections, so more at once would saturate small machines.
  verify) run_bench verify --phases verify --verify "$1" --verify-objects "$2" --concurrency 2 ;;
  audit) run_bench audit --phases audit --expect-faults ;;
  sample) sample_machine "$1" ;;
  profile) record_profiles "$1" "$2" ;;
  profile-heap) record_heap_profile "$1" ;;
  *)
    echo "unknown step '$step'" >&2
    exit 2
    ;;
esac
