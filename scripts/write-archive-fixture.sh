#!/usr/bin/env bash
# Writes a fixture for test/e2e/release/format_test.go with a released executable. It needs curl, jq and python3.
#
# Usage: scripts/write-archive-fixture.sh EXECUTABLE OUTPUT.zip [STOPPED_WITNESS_COUNT]
#
# Without a count, the archive has rotated, overwritten and deleted documents, one of them with metadata, and its peers are killed.
# With a count, it is in the middle of a recovery: two of three witnesses are revoked. With a count of 3 the other one
# misses the recovery, as one holder always does.
set -euo pipefail
executable=$(realpath "$1") output=$(realpath -m "$2") stopped_witness_count=${3:-}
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

start_archive() {
  seq -f '127.2.0.%g:24900' 8 >peers.txt
  "$executable" init --dir archive --peers peers.txt --groups "$1" --witnesses 3
  for data_directory in archive/peers/*; do
    "$executable" peer --data-dir "$data_directory" --log-level error >ready.txt &
    sleep 2
    read -r _ _ id _ <ready.txt
    process_ids[$id]=$! data_directories[$id]=$data_directory
  done
  sleep 10
}

store_documents() {
  printf overwritten | "$executable" put bucket/0 -
  for name in bucket/{0..7} bucket/deleted; do
    printf %s "$name" | "$executable" put "$name" -
    sleep 0.5
  done
  "$executable" rm bucket/deleted
}

# Only the S3 gateway stores user metadata.
store_document_with_metadata() {
  local endpoint=127.2.0.1:24901
  "$executable" gateway --listen $endpoint >/dev/null &
  process_ids[gateway]=$!
  sleep 2
  eval "$("$executable" s3-config --format env)"
  curl --fail-with-body --silent --show-error --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -H 'Content-Type: text/plain' -H 'x-amz-meta-source: fixture' \
    -X PUT --data-binary bucket/described http://$endpoint/bucket/described
  kill "${process_ids[gateway]}"
  unset "process_ids[gateway]"
}

if [ -z "$stopped_witness_count" ]; then
  start_archive 2
  "$executable" settings set epoch=2s
  store_documents
  store_document_with_metadata
  sleep 6
  "$executable" settings set rotation=paused
  sleep 5
else
  start_archive 1
  "$executable" settings set rotation=paused
  store_documents
  sleep 5
  mapfile -t witnesses < <("$executable" groups --json | jq -r '.witnesses[]')
  stop_peers "$("$executable" stat bucket/0 --json | jq -r .holder)" "${witnesses[@]:0:stopped_witness_count}"
  for id in "${witnesses[@]:0:2}"; do
    "$executable" revoke "$id" --force
    rm -r "${data_directories[$id]}"
  done
  mapfile -t consent < <("$executable" recover-group --help | grep -o -m 1 -e --accept-lost-writes)
  "$executable" recover-group 0 "${consent[@]:0:1}" || test $? = 4
  sleep 5
fi
stop_peers "${!process_ids[@]}"
cd archive
rm -f peers/*/copies/ballast # It is large and incompressible, and a peer writes it again.
python3 -m zipfile -c "$output" ./*
