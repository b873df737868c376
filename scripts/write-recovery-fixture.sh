#!/usr/bin/env bash
# Writes a fixture for TestArchivesOpenInTheMiddleOfARecovery with a released executable. It needs jq and python3.
#
# Usage: scripts/write-recovery-fixture.sh EXECUTABLE OUTPUT.zip STOPPED_WITNESS_COUNT
#
# Two of three witnesses are revoked. With a count of 3 the other one misses the recovery, as one holder always does.
set -euo pipefail
executable=$(realpath "$1") output=$(realpath -m "$2") stopped_witness_count=$3
directory=$(mktemp -d)
declare -A process_ids data_directories
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true; rm -rf "$directory"' EXIT
cd "$directory"
export CUSTODY_PROFILE=$directory/archive/admin.toml XDG_CACHE_HOME=$directory/cache

stop_peers() {
  for id in "$@"; do
    kill -9 "${process_ids[$id]}"
    rm "${data_directories[$id]}/control.sock"
    unset "process_ids[$id]"
  done
}

seq -f '127.2.0.%g:24900' 8 >peers.txt
"$executable" init --dir archive --peers peers.txt --groups 1 --witnesses 3
for data_directory in archive/peers/*; do
  "$executable" peer --data-dir "$data_directory" --log-level error >ready.txt &
  sleep 2
  read -r _ _ id _ <ready.txt
  process_ids[$id]=$! data_directories[$id]=$data_directory
done
sleep 10
"$executable" settings set rotation=paused
printf overwritten | "$executable" put bucket/0 -
for name in bucket/{0..7} bucket/deleted; do
  printf %s "$name" | "$executable" put "$name" -
  sleep 0.5
done
"$executable" rm bucket/deleted
sleep 5

mapfile -t witnesses < <("$executable" groups --json | jq -r '.witnesses[]')
stop_peers "$("$executable" stat bucket/0 --json | jq -r .holder)" "${witnesses[@]:0:stopped_witness_count}"
for id in "${witnesses[@]:0:2}"; do
  "$executable" revoke "$id" --force
  rm -r "${data_directories[$id]}"
done
"$executable" recover-group 0 || test $? = 4
sleep 5
stop_peers "${!process_ids[@]}"
cd archive
python3 -m zipfile -c "$output" ./*
