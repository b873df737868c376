#!/usr/bin/env bash
# Runs the fault test of fleet-run.sh with one network namespace for each machine. Needs root, ip, nft, nsenter and unshare.
#
# Usage: fleet-on-one-machine.sh CUSTODY DIRECTORY [MACHINE_COUNT [OBJECT_COUNT [EPOCH_SECONDS]]]
#
# Each machine has 12 peers and a load generator. Under churn, a sixth of the peers are alerted and switched off, the machines
# are split 60/40 for 70 s, and one of them loses power at the heal. Holders then depart directly after their writes.
# The load ends one epoch plus 80 s after the heal.
# The exit code is 0 if the read-back, the audit and the scans of the disks have no violation. DIRECTORY must not exist.
set -euo pipefail
if [[ -z ${FLEET_IS_ISOLATED:-} ]]; then
  # Every process of the test ends with this PID namespace.
  FLEET_IS_ISOLATED=1 exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
fi
binary=$(realpath "$1") directory=$(realpath -m "$2") machine_count=${3:-20} object_count=${4:-800000} epoch=${5:-180}
fleet_run=$(dirname "$(realpath "$0")")/fleet-run.sh
machines=$(seq 0 $((machine_count - 1))) minority_count=$((machine_count * 2 / 5)) seed=$RANDOM
archive=$directory/archive namespace_pids=() violations=()
mkdir "$directory" "$directory/runtime"
mount -t tmpfs tmpfs "$directory/runtime"

report() { echo "$SECONDS s: $*"; }

sleep_until() { sleep "$(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))"; }

get_host() { echo "10.99.$1.2"; }

run_on() { CUSTODY_RUNTIME_DIR=$directory/runtime/$1 XDG_CACHE_HOME=$directory/$1/cache nsenter -t "${namespace_pids[$1]}" -n "${@:2}"; }

run_admin() { run_on 0 "$binary" --profile "$archive/admin.toml" "$@"; }

run_step() { run_on "$1" "$fleet_run" "$archive/settings" "$1" "$(get_host "$1")" "$directory/$1" "$directory/output/$1" "${@:2}"; }

# Calls a function for all machines at once, and fails if one call fails.
run_everywhere() {
  local machine pid pids=() status=0
  for machine in $machines; do
    "$1" "$machine" "${@:2}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || status=1; done
  return $status
}

# Prints "object transfer peer" for each copy of a document on the disks of the peers that have not been removed.
list_copies() {
  local path
  for path in "$directory/$1"/peers/*; do
    [[ -f $directory/$1/logs/${path##*/}.removed ]] && continue
    "$binary" inspect --data-dir "$path" --json | sed -nE "/\"kind\":\"parity\"/!s|.*\"object_id\":\"([^\"]*)\".*\"transfer_id\":\"?([0-9]+).*|\1 \2 $1/${path##*/}|p"
  done >"$directory/$1/copies"
}

scan_disks() {
  run_everywhere list_copies
  LC_ALL=C sort "$directory"/*/copies >"$directory/$1.scan"
}

# Prints the copies that are in both files, if their object has another such copy.
list_lasting_duplicates() {
  LC_ALL=C comm -12 "$1" "$2" | awk '$1 == object { printf "%s%s\n", first, $0; first = ""; next } { object = $1; first = $0 "\n" }'
}

count_spares() { awk '$1 == object { count++ } { object = $1 } END { print count + 0 }'; }

ip link set lo up
echo 1 >/proc/sys/net/ipv4/ip_forward
for machine in $machines; do
  unshare --net sleep infinity &
  namespace_pids+=($!)
  while [[ $(readlink "/proc/$!/ns/net") == "$(readlink /proc/self/ns/net)" ]]; do sleep 0.01; done
  ip link add "machine$machine" type veth peer name eth0 netns $!
  ip address add "10.99.$machine.1/24" dev "machine$machine"
  ip link set "machine$machine" up
  run_on "$machine" sh -c "ip link set lo up && ip address add $(get_host "$machine")/24 dev eth0 && ip link set eth0 up && ip route add default via 10.99.$machine.1"
  mkdir -p "$directory/output/$machine"
  seq -f "$(get_host "$machine"):%g" 8000 8011
done >"$directory/peers"
"$binary" init --dir "$archive" --peers "$directory/peers" --groups $((2 * machine_count)) --epoch "${epoch}s" --no-peer-directories >/dev/null
cat >"$archive/settings" <<END
binary=$binary seed=$seed object_count=$object_count sizes=4k machine_count=$machine_count shard_count=$machine_count
load_mode=bulk read_rate=300 write_rate=30 churn_percent=50
END
run_everywhere run_step create >/dev/null
run_everywhere run_step start
until run_admin ls >/dev/null 2>&1; do sleep 1; done
report "$((12 * machine_count)) peers run; seed $seed"
run_everywhere run_step load
report "$object_count objects are stored"
run_everywhere run_step protect
report "they are protected"

start=$((EPOCHSECONDS + 10))
alert_at=$((start + 20)) split_at=$((start + 70)) heal_at=$((start + 140))
end=$((heal_at + epoch + 80))
run_everywhere run_step run "$start" "$end" &
load_pid=$!
run_everywhere run_step churn "$start" $((end - 90)) >"$directory/churn.log" 2>&1 &
churn_pid=$!
run_everywhere run_step switch-off "$end" &
for ((machine = 0; machine < machine_count; machine += 5)); do run_step $machine depart $((end - 90)) $((end - 30)) >/dev/null & done
sleep_until "$alert_at"
awk 'NR % 6 == 0' "$directory/peers" >"$directory/alerted"
run_admin alert --peers "$directory/alerted" >"$directory/alert.log" 2>&1 || grep -q "the alert is in force" "$directory/alert.log" || violations+=("the alert failed")
report "the alert is sent"

sleep_until "$split_at"
report "$(cat "$directory"/output/*/events | grep -c switched-off) of $(wc -l <"$directory/alerted") alerted peers are switched off; the split begins"
minority=10.99.0.0-10.99.$((minority_count - 1)).255
nft -f - <<END
table ip split {
  chain cut {
    type filter hook forward priority 0
    ip saddr $minority ip daddr != $minority drop
    ip saddr != $minority ip daddr $minority drop
  }
}
END
sleep_until $((heal_at - 30))
scan_disks early
sleep_until $((heal_at - 10))
scan_disks late
sleep_until "$heal_at"
stopped_machine=$((machine_count - 1))
for path in "$directory/$stopped_machine"/logs/*.pid; do
  if grep -qsaF "$directory/$stopped_machine/peers/" "/proc/$(<"$path")/cmdline"; then kill -KILL "$(<"$path")"; fi
done
rm -rf "${directory:?}/runtime/$stopped_machine"
nft delete table ip split
healed_at=$EPOCHSECONDS
list_lasting_duplicates "$directory/early.scan" "$directory/late.scan" >"$directory/spares"
report "the split is healed after $((healed_at - split_at)) s, and left $(count_spares <"$directory/spares") spare copies; machine $stopped_machine is off"
sleep_until $((healed_at + 20))
run_step "$stopped_machine" start
while scan_disks healed; do
  spare_count=$(list_lasting_duplicates "$directory/spares" "$directory/healed.scan" | count_spares)
  report "$spare_count of those spare copies remain $((EPOCHSECONDS - healed_at)) s after the heal"
  ((spare_count > 0 && EPOCHSECONDS < healed_at + 90)) || break
  sleep 5
done
((spare_count == 0)) || violations+=("$spare_count spare copies outlasted the heal")

wait $churn_pid || report "a step of the churn failed; see churn.log"
wait $load_pid || violations+=("a load generator failed")
report "the load has ended; $(cat "$directory"/output/*/events | grep -c departed-after-write) holders departed directly after a write"
cat "$directory"/output/*/departed >"$directory/departed" 2>/dev/null || true
run_everywhere run_step verify 0.05 "$directory/departed" || violations+=("the read-back failed")
run_everywhere run_step audit || violations+=("the audit failed")
report "the audit has ended"
run_admin settings set rotation=paused >/dev/null
sleep 15
scan_disks final
spare_count=$(count_spares <"$directory/final.scan")
removed_count=$(wc -l <"$directory/departed")
report "the disks have $(wc -l <"$directory/final.scan") copies, of which $spare_count are spare; the removed peers took $removed_count"
((spare_count == 0)) || violations+=("$spare_count spare copies at the end")
(($(wc -l <"$directory/final.scan") + removed_count >= object_count)) || violations+=("the disks lack more copies than the removed peers took")
if cat "$directory"/output/*/events | awk '$2 == "switched-off" && $4 > 0' | grep .; then violations+=("a peer reported an empty disk that had copies"); fi
"$binary" bench merge "$directory"/output/*/*.result --range "storm=$alert_at..$((alert_at + 35))" --range "split=$split_at..$healed_at" \
  --range "heal=$((healed_at + 5))..$((healed_at + 45))" --range "last=$((end - 60))..$end" || violations+=("the benchmark reports a violation")
report "violations: ${violations[*]:-none}"
((${#violations[@]} == 0))
