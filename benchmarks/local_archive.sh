# shellcheck shell=bash
# Sourced by the benchmarks that need a local archive. It builds custody in a new run_directory below TMPDIR.
# Environment: PEER_COUNT (100), GROUP_COUNT (64), EPOCH (10m), BASE_PORT (29100).
repository=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
base_port=${BASE_PORT:-29100}
gateway_address=127.0.0.1:$((base_port + 1))
run_directory=$(mktemp -d)
server_pids=()

# stop_servers [PID...] first kills the given processes, which are frozen and would ignore SIGTERM.
stop_servers() {
  local exit_code=$?
  (($# == 0)) || kill -KILL "$@" || true
  ((${#server_pids[@]} == 0)) || kill "${server_pids[@]}" || true
  wait
  ((exit_code == 0)) || tail -n 20 "$run_directory"/*.log >&2
  rm -rf "$run_directory"
}
trap stop_servers EXIT

# start_archive [DEV_FLAG...] also exports CUSTODY_PROFILE and the S3 credentials.
start_archive() {
  ./custody dev --dir archive --peers "${PEER_COUNT:-100}" --groups "${GROUP_COUNT:-64}" --epoch "${EPOCH:-10m}" \
    --gateway "$gateway_address" --base-port $((base_port + 10)) "$@" &>archive.log &
  server_pids+=($!)
  until grep -qs '^ready' archive.log; do
    kill -0 $!
    sleep 0.2
  done
  export CUSTODY_PROFILE=$run_directory/archive/client.toml
  eval "$(./custody s3-config --format env --endpoint "http://$gateway_address")"
}

CGO_ENABLED=0 go -C "$repository" build -o "$run_directory/custody" ./cmd/custody
cd "$run_directory" || exit
