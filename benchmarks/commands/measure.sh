#!/usr/bin/env bash
# Usage: benchmarks/commands/measure.sh DOCUMENT_COUNT
# Imports that many documents of 4 KiB into a local archive, and prints the wall time in seconds of each
# command, S3 call and function of the Go package. Requires go and curl on PATH, and 16 KiB below TMPDIR per document.
# Environment: that of ../local_archive.sh.
set -euo pipefail
document_count=${1:?expected DOCUMENT_COUNT}
# shellcheck source=benchmarks/local_archive.sh
source "$(dirname "$0")/../local_archive.sh"
go -C "$repository" build -o "$run_directory/commands" ./benchmarks/commands
./commands -generate input -count "$document_count"
start_archive

measure_command() {
  local TIMEFORMAT="$1 %3R"
  shift
  { time "$@" >/dev/null 2>>commands.log; } 2>&1
}

measure_s3_call() {
  curl --silent --show-error --fail --noproxy '*' --output /dev/null --write-out "s3/$1 %{time_total}\n" \
    --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://$gateway_address/$2" "${@:3}"
}

measure_command import ./custody import input bench
measure_command import-unchanged ./custody import input bench
measure_command export ./custody export bench output
measure_command export-unchanged ./custody export bench output
measure_command put ./custody put bench/single input/0/0
head -c 100000000 /dev/urandom >large
measure_command put-100MB ./custody put bench/large large
./custody rm bench/large >/dev/null
measure_command get ./custody get bench/single single
for name in stat history rm; do
  measure_command $name ./custody $name bench/single
done
measure_command ls ./custody ls
measure_command ls-directory ./custody ls bench/0/
measure_command ls-stranded ./custody ls --stranded
for name in status peers groups transfers audit; do
  measure_command $name ./custody $name --profile archive/admin.toml
done
measure_command settings ./custody settings get --profile archive/admin.toml
measure_command inspect ./custody inspect --data-dir archive/peers/0
measure_command doctor ./custody doctor --data-dir archive/peers/0

measure_s3_call HeadBucket bench --head
measure_s3_call PutObject bench/single --upload-file input/0/0
measure_s3_call GetObject bench/single
measure_s3_call HeadObject bench/single --head
measure_s3_call CopyObject bench/copy --request PUT --header 'content-length: 0' --header 'x-amz-copy-source: bench/single'
measure_s3_call DeleteObject bench/single --request DELETE
measure_s3_call ListBuckets ''
measure_s3_call ListObjects-directory 'bench?list-type=2&prefix=0%2F'
measure_s3_call ListObjects 'bench?list-type=2'

./commands -profile "$CUSTODY_PROFILE"
# Each file is a function of its name, so this compares every exported byte.
./commands -verify output -count "$document_count"
