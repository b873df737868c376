#!/usr/bin/env bash
# Usage: benchmarks/s3/compare.sh [S3LOAD_FLAG...]
# Starts a local archive and a MinIO server on loopback and loads them alternately.
# Requires go, minio and curl on PATH. The data is written below TMPDIR.
# Environment: PEER_COUNT (100), GROUP_COUNT (64), EPOCH (10m), ROUND_COUNT (3), BASE_PORT (29100).
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
base_port=${BASE_PORT:-29100}
minio_address=127.0.0.1:$base_port
gateway_address=127.0.0.1:$((base_port + 1))
run_directory=$(mktemp -d)
server_pids=()

stop_servers() {
  local exit_code=$?
  ((${#server_pids[@]} == 0)) || kill "${server_pids[@]}" || true
  wait
  ((exit_code == 0)) || tail -n 20 "$run_directory"/*.log >&2
  rm -rf "$run_directory"
}
trap stop_servers EXIT

wait_for_url() {
  curl --silent --output /dev/null --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors "$@"
}

wait_for_ready_line() {
  until grep -qs '^ready' "$1"; do
    kill -0 "$2"
    sleep 0.2
  done
}

go -C "$repository" build -o "$run_directory/custody" ./cmd/custody
go -C "$repository/benchmarks/s3" build -o "$run_directory/s3load" .
cd "$run_directory"

./custody dev --dir archive --peers "${PEER_COUNT:-100}" --groups "${GROUP_COUNT:-64}" --epoch "${EPOCH:-10m}" \
  --gateway "$gateway_address" --base-port $((base_port + 10)) &>archive.log &
server_pids+=($!)
wait_for_ready_line archive.log $!
eval "$(./custody s3-config --profile archive/client.toml --format env --endpoint "http://$gateway_address")"

HOME=$run_directory MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY \
  MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off \
  minio server --quiet --address "$minio_address" minio-data &>minio.log &
server_pids+=($!)
wait_for_url --fail "http://$minio_address/minio/health/cluster"

for ((round = 0; round < ${ROUND_COUNT:-3}; round++)); do
  ./s3load -address "$minio_address" -label minio "$@"
  ./s3load -address "$gateway_address" -label custody "$@"
done
