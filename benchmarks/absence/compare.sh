#!/usr/bin/env bash
# Usage: benchmarks/absence/compare.sh
# Times the commands, rclone and the Go package alternately on two equal local archives without parity, "up" and "away". In the second,
# a tenth of the peers are listed as absent: half of them frozen, and half killed. It fails unless exactly their documents are refused.
# Requires go, jq and rclone on PATH. Environment: PEER_COUNT (20), ROUND_COUNT (3), BASE_PORT (29100).
set -euo pipefail
# shellcheck source=benchmarks/local_archive.sh
source "$(dirname "$0")/../local_archive.sh"
go -C "$repository" build -o "$run_directory/absence" ./benchmarks/absence
peer_count=${PEER_COUNT:-20}
frozen_pids=()
trap 'stop_servers "${frozen_pids[@]}"' EXIT
export XDG_CACHE_HOME=$run_directory/cache LC_ALL=C

# generate_input NAME FILE_COUNT FILE_SIZE
generate_input() {
  mkdir -p "input/$1"
  head -c $(($2 * $3)) /dev/urandom | split --bytes "$3" --suffix-length 5 --numeric-suffixes - "input/$1/"
}

# create_archive DIRECTORY PORT starts a gateway on PORT and the peers on the following ports, and imports each input.
create_archive() {
  seq -f '127.0.0.1:%g' $(($2 + 1)) $(($2 + peer_count)) >peers.txt
  ./custody init --dir "$1" --peers peers.txt --groups 16 --parity off &>>setup.log
  export CUSTODY_PROFILE=$1/admin.toml
  ./custody host --dir "$1" --json >"$1/processes.json" 2>>setup.log &
  server_pids+=($!)
  until ./custody settings set rotation=paused &>>setup.log; do kill -0 $!; done
  ./custody gateway --listen "127.0.0.1:$2" &>>setup.log &
  server_pids+=($!)
  ./custody s3-config --format rclone --endpoint "http://127.0.0.1:$2" >"$1/rclone.conf"
  for input in "${inputs[@]}"; do ./custody import "input/$input" "$input" &>>setup.log; done
}

# stop_holders alternately freezes and kills the peers of "away" that hold the most documents of the small and large inputs.
stop_holders() {
  local absent_count=$((peer_count / 10)) stopped_count=0 holder index pid
  for holder in $(./custody ls --json | jq -rs "map(select(.name | test(\"^(small|large)/\"))) | group_by(.holder) | sort_by(-length)[:$absent_count][][0].holder"); do
    index=$(./custody peers --json | jq --arg id "$holder" "select(.id == \$id).address | split(\":\")[1] | tonumber - $away_port - 1")
    pid=$(jq -R "fromjson? | select(.index == $index).pid" away/processes.json)
    if ((stopped_count++ % 2)); then kill -KILL "$pid"; else kill -STOP "$pid" && frozen_pids+=("$pid"); fi
    ./custody ls --holder "$holder" --records-only --json | jq -r .name >>away/stranded.txt
  done
  until (($(./custody peers --json | grep -c '"state":"absent"') == absent_count)); do sleep 1; done
  until ./custody status --json | jq -e '.degraded_group_count == 0' >/dev/null; do sleep 1; done
}

# measure_command LABEL EXPECTED_EXIT_CODE COMMAND... appends the wall time to times.txt, and leaves the command's stdout in stdout.txt.
measure_command() {
  local TIMEFORMAT="$1 $archive %3R" exit_code=0
  { time "${@:3}" >stdout.txt 2>stderr.log || exit_code=$?; } 2>>times.txt
  ((exit_code == $2)) || { echo "$1 on $archive exited with $exit_code, expected $2" >&2 && false; }
}

copy_readable_documents() {
  ./custody ls "$1/" --json | jq -r "select(.damage | not).name | ltrimstr(\"$1/\")" >readable.txt
  rclone --config "$archive/rclone.conf" copy "custody:$1" output --files-from-raw readable.txt
}

# expect_stranded_names compares the names on stdin with the documents of the current input that are on absent peers.
expect_stranded_names() { sort | diff - expected.txt >&2; }

# check_output compares every copied byte with the input.
check_output() {
  { diff --recursive --brief "input/$input" output || true; } | sed "s|^Only in input/$input: |$input/|" | expect_stranded_names
  mv output "$(mktemp -d -p .)" # On ext4, deleting the files would slow down the next command that creates some.
}

measure_input() {
  local refusal_code=0
  sed -n "\|^$input/|p" "$archive/stranded.txt" | sort >expected.txt
  [[ ! -s expected.txt ]] || refusal_code=4
  measure_command "export/$input" $refusal_code ./custody export "$input" output
  check_output
  measure_command "verify/$input" $refusal_code ./custody verify "$input" --json
  jq -e ".unreadable_count == $(wc -l <expected.txt)" stdout.txt >/dev/null
  measure_command "import-repeated/$input" $refusal_code ./custody import "input/$input" "$input"
  measure_command "import-new/$input" 0 ./custody import "input/$input" "round-$round-$input"
  measure_command "ls/$input" 0 ./custody ls "$input/" --json
  jq -r 'select(.damage).name' stdout.txt | expect_stranded_names
  measure_command "go/$input" 0 ./absence < <(cd input && printf '%s\n' "$input"/*)
  expect_stranded_names <stdout.txt
  measure_command "rclone/$input" 0 copy_readable_documents "$input"
  check_output
}

inputs=(small many large)
generate_input small 200 4096
generate_input many 12000 4096
generate_input large 100 2000000
away_port=$((base_port + peer_count + 1))
create_archive up "$base_port"
create_archive away $away_port
touch up/stranded.txt
stop_holders
cut -d / -f 1 away/stranded.txt | sort | uniq -c | sed 's/^ */stranded: /'

for ((round = 0; round < ${ROUND_COUNT:-3}; round++)); do
  for input in "${inputs[@]}"; do
    for archive in up away; do CUSTODY_PROFILE=$archive/client.toml measure_input; done
  done
  archive=up measure_command audit 0 ./custody audit --profile up/admin.toml
  archive=away measure_command audit 4 ./custody audit --profile away/admin.toml
done

echo 'seconds, median (worst)              up            away  ratio'
sort -k 1,2 -k 3n times.txt | awk '{ times[$1, $2, ++counts[$1, $2]] = $3; labels[$1] } END {
  for (label in labels) {
    count = counts[label, "up"]; up = times[label, "up", int((count + 1) / 2)]; away = times[label, "away", int((count + 1) / 2)]
    printf "%-24s %6.2f (%6.2f) %6.2f (%6.2f) %6.2f\n", label, up, times[label, "up", count], away, times[label, "away", count], away / up
  }
}' | sort
