#!/usr/bin/env bash
# Measures what witnessing costs a peer, on Linux, in a private network namespace.
#
#   measure-witness.sh idle CUSTODY                   traffic, context switches and CPU of 1,024 empty groups on 7 peers
#   measure-witness.sh memory CUSTODY RECORDS EPOCH   anonymous resident memory of the witnesses of one rotating group
set -euo pipefail
if [ -z "${IN_NAMESPACE:-}" ]; then
	IN_NAMESPACE=1 exec unshare -rn "$0" "$@"
fi
ip link set lo up
mode=$1 binary=$2 directory=$(mktemp -d)
trap 'kill $! 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

# Prints the bytes on the loopback interface, and the context switches and CPU nanoseconds of all peers.
read_counters() {
	for pid in $(pgrep -P $!); do cat /proc/"$pid"/task/*/schedstat; done |
		awk -v bytes="$(awk '$1 == "lo:" { print $2 }' /proc/net/dev)" '{ cpu += $1; switches += $3 } END { printf "%.0f %.0f %.0f", bytes, switches, cpu }'
}

# Prints the mean over the peers whose witness log has a ledger, in KiB. The log of a monitor compresses to a few KiB.
read_witness_memory() {
	for pid in $(pgrep -P $!); do
		data_directory=$(tr '\0' '\n' <"/proc/$pid/cmdline" | grep -m 1 "^$directory")
		if [ "$(head -c 1M "$data_directory/witness/witness.log" | gzip -1 | wc -c)" -gt 65536 ]; then grep RssAnon "/proc/$pid/status"; fi
	done | awk '{ sum += $2 } END { if (NR) print int(sum / NR) }'
}

case $mode in
idle)
	seq -f '127.0.0.1:%g' 7100 7106 >"$directory/peers.txt"
	"$binary" init --dir "$directory/archive" --peers "$directory/peers.txt" >/dev/null 2>&1
	"$binary" host --dir "$directory/archive" >/dev/null 2>&1 &
	sleep 40
	before=$(read_counters)
	sleep 20
	echo "$before $(read_counters)" | awk '{ n = 7 * 20; printf "each peer: %.0f kbit/s, %.0f context switches/s, %.2f%% of a core\n", ($4 - $1) / 125 / n, ($5 - $2) / n, ($6 - $3) / 1e7 / n }'
	;;
memory)
	"$binary" bench --dir "$directory/archive" --peers 17 --groups 1 --objects "$3" --epoch "$4" --duration 180s --reads 3 --writes 0.1 --phases load,run >/dev/null 2>&1 &
	while kill -0 $! 2>/dev/null; do
		read_witness_memory 2>/dev/null || true
		sleep 2
	done >"$directory/samples"
	tail -n 7 "$directory/samples" | sort -n | awk -v records="$3" -v epoch="$4" 'NR == 4 { printf "%d records, epoch %s: %d KiB\n", records, epoch, $1 }'
	;;
esac
