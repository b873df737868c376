#!/usr/bin/env bash
# Usage: benchmarks/s3/compare.sh [S3LOAD_FLAG...]
# Starts a local archive and a MinIO server on loopback and loads them alternately.
# Requires go, minio and curl on PATH. Environment: ROUND_COUNT (3), and that of ../local_archive.sh.
set -euo pipefail
# shellcheck source=benchmarks/local_archive.sh
source "$(dirname "$0")/../local_archive.sh"
minio_address=127.0.0.1:$base_port
go -C "$repository/benchmarks/s3" build -o "$run_directory/s3load" .
start_archive

HOME=$run_directory MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY \
  MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off \
  minio server --quiet --address "$minio_address" minio-data &>minio.log &
server_pids+=($!)
curl --silent --output /dev/null --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors --fail \
  "http://$minio_address/minio/health/cluster"

for ((round = 0; round < ${ROUND_COUNT:-3}; round++)); do
  ./s3load -address "$minio_address" -label minio "$@"
  ./s3load -address "$gateway_address" -label custody "$@"
done
