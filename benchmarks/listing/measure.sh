#!/usr/bin/env bash
# Usage: benchmarks/listing/measure.sh DOCUMENT_COUNT
# Stores that many tiny documents in directories of 1,000, a tenth as many in one directory, and 500 in directories of 25.
# Prints the seconds and the number of results of each listing. Parity is off, so that no derivation runs beside them.
# Requires go and curl on PATH, and 1 KiB below TMPDIR per document. Environment: that of ../local_archive.sh.
set -euo pipefail
document_count=${1:?expected DOCUMENT_COUNT}
# shellcheck source=benchmarks/local_archive.sh
source "$(dirname "$0")/../local_archive.sh"
go -C "$repository" build -o "$run_directory/listing" ./benchmarks/listing
start_archive
./custody settings set parity=off --force --profile archive/admin.toml >/dev/null
./listing -bucket tree -count "$document_count"
./listing -bucket flat -count $((document_count / 10)) -directory-size "$document_count"
./listing -bucket letters -count 500 -directory-size 25

TIMEFORMAT=%3R
for prefix in letters/1/ tree/1999; do
  echo "ls $prefix: $({ time ./custody ls --json "$prefix" | wc -l; } 2>&1 | tac | xargs)"
done
for bucket in tree flat; do
  seconds=$(curl --silent --show-error --fail --noproxy '*' --output page.xml --write-out '%{time_total}' \
    --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://$gateway_address/$bucket?list-type=2")
  echo "first S3 page of $bucket: $seconds $(grep -o '<Key>' page.xml | wc -l)"
done
