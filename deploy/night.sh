#!/usr/bin/env bash
# Runs the settlement benchmark on real machines. Run each step on every host, and wait for all before the next.
set -Eeuo pipefail

usage() {
  cat >&2 <<'END'
Usage: night.sh HOSTS INDEX STEP

HOSTS is a file with one line a host: its name, then its roles (coordinator, worker, store, audit, client).
A client can submit runs as a coordinator's host can, and is out of the way of faults.
Hosts with the role audit hold a second store, through which the shards of `expect` talk; without any, they use the first.
INDEX is this host's line, counted from 0.

Steps:
  secrets DIR           makes this host's folder, RECKON_CREDENTIALS, with only what its roles need; run it where
                        DIR is, the folder that `reckon credentials` made, and copy the result to the host
  generate              writes this host's share of the night on its own disk
  init                  prepares a new ledger; once, before the first start
  start                 starts those of this host's nodes that are down
  ready                 makes the bucket and waits for all workers (on one coordinator's host)
  upload [PART]         generates the night into the store: all of it, or the early or the late part; any host may help
  bare-reads [DEPOTS]   times ranged reads of so many depots' files (4) with curl, to compare the scan with
  sample                records what this host is doing, for bench/timeline/table.py
  prepare [OPTION...]   prepares the files that are in the store (on one coordinator's host)
  forget-work AT        deletes the stored work that is newer than that Unix time, so that a close can be timed again (on one host)
  bare-uploads AT [N]   at that Unix time, uploads as many bytes as a worker's lines with curl, in N files (2)
  drop-caches           empties the page cache; needs root
  run KEY [OPTION...]   settles the night, replacing the last run, and prints its figures (on one coordinator's host)
  close KEY [OPTION...] on the workers' hosts and one client: starts new workers and the run in the same second
  traffic               prints the requests and bytes that the store has served since it started (on one host)
  report KEY            prints a run's figures again
  expect                works out the right result with stock DuckDB, in shards; once a night
  check KEY...          holds published runs against that; the first worker prints the verdicts
  reckon ARGUMENT...    calls reckon with this cluster's credentials and store
  stop [NAME]           ends this host's nodes, or those whose names begin so, such as worker

Settings, the same on every host:
  RECKON_CREDENTIALS    this host's folder from the step `secrets` (required)
  NIGHT_DIR             for scratch and logs (/var/tmp/reckon-night)
  NIGHT_STATE_DIR       for the ledger and the store ($NIGHT_DIR/state)
  NIGHT_INPUT           for the share of the night ($NIGHT_DIR/input)
  NIGHT_EVENTS          60 million for each worker host
  NIGHT_SEED            of the night's rows (1)
  NIGHT_UPLOADS         files of each depot (one for two million events)
  NIGHT_COPIES          of each input file on the workers' disks (3)
  NIGHT_ZONES           into which the worker hosts are dealt in turn; a file's copies go to different ones (none)
  NIGHT_FROM_STORE      if set, runs read the uploaded night, not the workers' disks
  NIGHT_WORKERS         processes on each worker host (1)
  NIGHT_SLOTS           of each worker (1)
  NIGHT_MEMORY          of each worker (3g)
  NIGHT_HARD            if set, event_type is left out of the first step's key
  NIGHT_WAREHOUSE       its name in the bucket (warehouse)
  NIGHT_PORT            of the coordinators (7400); two releases that take turns need one each, and their own folders and warehouse
  NIGHT_START           the Unix time at which `close` starts, for faults that go by the clock (as soon as it can)
  NIGHT_PATIENCE        the seconds for which `ready` and `close` wait for other hosts (180)
  NIGHT_RECKON          the launcher of another release (this one's)
  MINIO                 the store's program (minio)
END
  exit 2
}

(($# >= 3)) || usage
hosts=$1 index=$2 step=$3
shift 3
# A quiet command, such as curl -s, would otherwise end a step without a word.
trap '((BASH_SUBSHELL > 0)) || echo "night.sh: $step failed near line $LINENO" >&2' ERR

deploy=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
reckon=${NIGHT_RECKON:-$deploy/../bin/reckon}
dir=${NIGHT_DIR:-/var/tmp/reckon-night}
state=${NIGHT_STATE_DIR:-$dir/state}
# The client's notes go with the ledger, since the next cluster has the same addresses.
export XDG_DATA_HOME=$state
input=${NIGHT_INPUT:-$dir/input}
credentials=${RECKON_CREDENTIALS:?name the folder of the step secrets}
api_port=${NIGHT_PORT:-7400}
worker_port=$((api_port + 10)) store_port=9000 audit_port=9100 bucket=night seed=${NIGHT_SEED:-1}

with_role() { awk -v role="$1" '{ for (i = 2; i <= NF; i++) if ($i == role) print $1 }' "$hosts"; }
joined() { local IFS=,; echo "$*"; }

host=$(awk -v line="$index" 'NR == line + 1 { print $1 }' "$hosts")
mapfile -t coordinators < <(with_role coordinator)
mapfile -t workers < <(with_role worker)
mapfile -t stores < <(with_role store)
mapfile -t audit_stores < <(with_role audit)
[[ $host && ${#coordinators[@]} -gt 0 && ${#workers[@]} -gt 0 && ${#stores[@]} -gt 0 ]] || usage
is() { with_role "$1" | grep -Fx "$host" >/dev/null; }

events=${NIGHT_EVENTS:-$((60000000 * ${#workers[@]}))}
share_as() { with_role "$1" | awk -v host="$host" '$1 == host { place = NR - 1 } END { print place "/" NR }'; }
share=$(share_as worker)
night=(--events "$events" --seed "$seed" --uploads "${NIGHT_UPLOADS:-0}")
zones=${NIGHT_ZONES:-1} patience=${NIGHT_PATIENCE:-180}
warehouse=s3://$bucket/${NIGHT_WAREHOUSE:-warehouse}
stored_input=$bucket/input/$events-$seed
audit=$bucket/audit/$events-$seed${NIGHT_HARD:+-hard}
cluster=$(joined "${coordinators[@]/%/:$api_port}")
members=$(for name in "${coordinators[@]}"; do echo "$name=$name:$api_port"; done | paste -sd,)
gateways=("${stores[@]/#/http://}")
gateways=("${gateways[@]/%/:$store_port}")
audit_gateways=("${audit_stores[@]/#/http://}")
audit_gateways=("${audit_gateways[@]/%/:$audit_port}")
((${#audit_stores[@]} > 0)) || audit_gateways=("${gateways[@]}")

fail() {
  echo "night.sh: $1" >&2
  exit 2
}

secrets() {
  local cluster_secrets=${1:?name the folder that reckon credentials made} role
  [[ -s $cluster_secrets/ca.key ]] || fail "$cluster_secrets is not the folder that reckon credentials made"
  umask 077
  mkdir "$credentials"
  [[ -s $cluster_secrets/store-password ]] || od -An -N24 -tx1 /dev/urandom | tr -d ' \n' >"$cluster_secrets/store-password"
  cp "$cluster_secrets/store-password" "$credentials"
  if is client; then cp "$cluster_secrets"/{token,ca.pem} "$credentials"; fi
  for role in coordinator worker; do
    is $role || continue
    "$reckon" credentials issue $role --dir "$cluster_secrets" --out "$credentials/issued" >/dev/null
    mv "$credentials"/issued/* "$credentials"
    rmdir "$credentials/issued"
  done
}

if [[ $step == secrets ]]; then
  secrets "$@"
  exit
fi
[[ -s $credentials/store-password && ! -e $credentials/ca.key ]] ||
  fail "RECKON_CREDENTIALS must name this host's own folder, which the step secrets makes"
[[ ! $step =~ ^(ready|run|prepare)$ ]] || is coordinator || is client || fail "$step needs the token, so run it on a coordinator's host or a client"
password=$(<"$credentials/store-password")
AWS_ENDPOINT_URL=$(joined "${gateways[@]}")
export AWS_ENDPOINT_URL AWS_ACCESS_KEY_ID=reckon AWS_SECRET_ACCESS_KEY=$password
mkdir -p "$dir"/{logs,pids,runs} "$state"

# After a restart of the host, the number in a file may be that of another process.
is_running() { [[ -s $1 ]] && grep -qsF -e "$dir" -e "$state" "/proc/$(<"$1")/cmdline"; }

launch() {
  local name=$1
  shift
  is_running "$dir/pids/$name" && return
  nohup "$@" >>"$dir/logs/$name.log" 2>&1 </dev/null &
  echo $! >"$dir/pids/$name"
}

generate() {
  "$reckon" generate "$input" "${night[@]}" --share "$share" --copies "${NIGHT_COPIES:-3}" --zones "$zones"
  sync
}

# Hosts differ several times in speed, so each claims the next free piece. A store's host uses its own gateway, which spares the bytes a hop.
upload() {
  local part=${1:-all} pieces=$((${#stores[@]} * 6)) gateway=${gateways[index % ${#gateways[@]}]} turn piece claim
  if is store; then gateway=http://$host:$store_port; fi
  [[ $part != late ]] || pieces=${#stores[@]}
  for ((turn = 0; turn < pieces; turn++)); do
    piece=$(((index * pieces / ${#stores[@]} + turn) % pieces))
    claim=$gateway/$bucket/claims/$events-$seed/$part-$piece
    [[ $(s3 -o /dev/null -w '%{http_code}' -I "$claim") != 200 ]] || continue
    [[ $(s3 -o /dev/null -w '%{http_code}' -X PUT -H 'If-None-Match: *' -d "$host" "$claim") != 412 ]] || continue
    AWS_ENDPOINT_URL=$gateway "$reckon" generate "s3://$stored_input" "${night[@]}" --share "$piece/$pieces" --part "$part" ||
      { s3 -X DELETE "$claim" && return 1; }
  done
}

# A shard of the audit has one thread, so the host runs one for each of its slots.
shards() {
  local count=$((${NIGHT_WORKERS:-1} * ${NIGHT_SLOTS:-1})) number started=() status=0
  for ((number = 0; number < count; number++)); do
    "$reckon" audit "$@" --share "$((${share%/*} + number * ${#workers[@]}))/$((count * ${#workers[@]}))" \
      --store "s3://$audit" --dir "$dir/audit" &
    started+=($!)
  done
  for number in "${started[@]}"; do wait "$number" || status=$?; done
  return "$status"
}

# Its one small result is copied to where `check` reads the runs.
expect() {
  local result=$audit/expected-1.parquet source=(--input "$input" "${night[@]}")
  [[ ${NIGHT_FROM_STORE:-} ]] && source=(--events "$events" --seed "$seed")
  AWS_ENDPOINT_URL=$(joined "${audit_gateways[@]}") shards expect "${source[@]}" ${NIGHT_HARD:+--hard} "$@"
  if [[ $share == 0/* && ${#audit_stores[@]} -gt 0 ]]; then
    s3 -f -o "$dir/expected.parquet" "${audit_gateways[0]}/$result"
    s3 -f -T "$dir/expected.parquet" "${gateways[0]}/$result"
  fi
}

check() {
  shards check --warehouse "$warehouse" --key "$@"
}

start_store() {
  local folder=$1 name=${1##*/} port=$2
  shift 2
  local drives=("${@/%/$folder}")
  (($# > 1)) || drives=("$folder")
  # Two lost store hosts are survived. MinIO's default for nine is four, which sends 1.8 times the bytes, not 1.3.
  (($# < 4)) || local -x MINIO_STORAGE_CLASS_STANDARD=${MINIO_STORAGE_CLASS_STANDARD:-EC:2}
  # Without O_SYNC the store acknowledges an upload before its last rename is on disk.
  MINIO_FS_OSYNC=on MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off MINIO_CI_CD=on MINIO_PROMETHEUS_AUTH_TYPE=public \
    MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$password \
    launch "$name" "${MINIO:-minio}" server --quiet --address "$host:$port" "${drives[@]}"
}

start() {
  local number zone=() roots=(--input-root "$input" --input-root "s3://$stored_input")
  if is store; then start_store "$state/store" "$store_port" "${gateways[@]}"; fi
  if is audit; then start_store "$dir/audit-store" "$audit_port" "${audit_gateways[@]}"; fi
  if is coordinator; then
    launch coordinator "$reckon" coordinator --id "$host" --members "$members" --dir "$state/ledger" \
      --warehouse "$warehouse" "${roots[@]}"
  fi
  if is worker; then
    ((zones == 1)) || zone=(--zone "zone-$((${share%/*} % zones))")
    for ((number = 0; number < ${NIGHT_WORKERS:-1}; number++)); do
      launch "worker-$number" "$reckon" worker --coordinators "$cluster" --listen "$host:$((worker_port + number))" \
        --dir "$dir/worker-$number" --slots "${NIGHT_SLOTS:-1}" --memory "${NIGHT_MEMORY:-3g}" "${roots[@]}" "${zone[@]}"
    done
  fi
}

sample() {
  local worker=()
  if is worker; then worker=(--worker "$dir/pids/worker-0"); fi
  launch samples python3 "$deploy/../bench/timeline/sample.py" "${worker[@]}" --log "$dir/logs/worker-0.log"
}

stop() {
  local file
  for file in "$dir/pids/${1:-}"*; do
    if is_running "$file"; then kill "$(<"$file")" || true; fi
  done
  for file in "$dir/pids/${1:-}"*; do
    while is_running "$file"; do sleep 0.1; done
  done
}

# Secrets reach curl on its input, where other users cannot see them. A coordinator's certificate has the name "reckon".
api() {
  local scheme=https
  [[ $1 == 127.* || $1 == localhost ]] && scheme=http
  curl -sf --connect-timeout 2 --max-time 20 --cacert "$credentials/ca.pem" --connect-to "reckon:$api_port:$1:$api_port" \
    -H @- "$scheme://reckon:$api_port$2" <<<"Authorization: Bearer $(<"$credentials/token")"
}

# The others answer with an error that names the leader.
ask_leader() {
  local name
  for name in "${coordinators[@]}"; do
    api "$name" "$1" | jq -ce 'select(has("error") | not)' | grep . && return
  done
  return 1
}

s3() {
  curl -s --max-time 10 --aws-sigv4 aws:amz:us-east-1:s3 -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -K - "$@" <<<"user = $AWS_ACCESS_KEY_ID:$password"
}

# Takes lines of a path in the stored night, a tab and an option, and spreads them over the gateways, so many at once.
transfer() {
  local path option turn=$index
  while IFS=$'\t' read -r path option; do
    ((turn == index)) || echo next
    printf '%s\n' "url = ${gateways[turn++ % ${#gateways[@]}]}/$stored_input/$path" "$option" "output = /dev/null" \
      "user = $AWS_ACCESS_KEY_ID:$password" "aws-sigv4 = aws:amz:us-east-1:s3" fail "retry = 5" "max-time = 600" \
      'header = "x-amz-content-sha256: UNSIGNED-PAYLOAD"' 'write-out = "%{size_download}\n"'
  done | curl --no-progress-meter --fail-early --parallel --parallel-immediate --parallel-max "$1" -K -
}

# The paths and sizes of a depot's files.
list_depot() {
  local prefix=${stored_input#*/}/
  s3 --max-time 120 "${gateways[index % ${#gateways[@]}]}/$bucket?list-type=2&prefix=${prefix//\//%2F}events%2Fdepot-$(printf %03d "$1")" |
    grep -oE '<(Key|Size)>[^<]*' | sed "s|.*>||; s|^$prefix||" | paste - -
}

# Requests of 4 MiB. Each host has depots of its own, and at least as many requests under way as a scan.
bare_reads() {
  local turn began
  for ((turn = 0; turn < ${1:-4}; turn++)); do list_depot $((100 + ${share%/*} + turn * ${#workers[@]})); done >"$dir/bare-files"
  began=$EPOCHREALTIME
  awk -v block=$((4 << 20)) '{ for (at = 0; at < $2; at += block) printf "%s\trange = %.0f-%.0f\n", $1, at, at + block - 1 }' "$dir/bare-files" |
    transfer $((16 + 8 * ${NIGHT_SLOTS:-1})) | awk '{ bytes += $1 } END { printf "%.0f\n", bytes }' >"$dir/bare-bytes"
  awk -v began="$began" -v ended="$EPOCHREALTIME" \
    '{ printf "%.0f MB in %.2f s: %.0f MB/s\n", $1 / 1e6, ended - began, $1 / 1e6 / (ended - began) }' "$dir/bare-bytes"
}

# A close stores the rows of its late files, and its checkpoints, from which the next would gain.
forget_work() {
  local since prefix=${warehouse#s3://"$bucket"/}.work after='' key made count=0 deleting=()
  since=$(date -u -d "@${1:?name a Unix time}" +%FT%T)
  while s3 -f --max-time 120 "${gateways[0]}/$bucket?list-type=2&prefix=$prefix%2F&start-after=${after//\//%2F}" >"$dir/work" ||
    fail "the store did not list $prefix"; grep -q '<Key>' "$dir/work"; do
    while read -r key made; do
      after=$key
      [[ $made > $since ]] || continue
      s3 -f -X DELETE "${gateways[count % ${#gateways[@]}]}/$bucket/$key" &
      deleting+=($!)
      ((++count < 32)) || wait "${deleting[count - 32]}"
    done < <(grep -oE '<(Key|LastModified)>[^<]*' "$dir/work" | sed 's|.*>||' | paste - -)
  done
  for key in "${deleting[@]:count < 32 ? 0 : count - 31}"; do wait "$key"; done
  echo "Deleted $count objects."
}

sleep_until() {
  sleep "$(awk -v at="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (at > now ? at - now : 0) }')"
}

traffic() {
  curl -sf --max-time 30 --parallel --no-progress-meter "${gateways[@]/%//minio/metrics/v3/api/requests}" | awk '
    /^minio_api_requests_total/ { requests += $NF }
    /^minio_api_requests_traffic_sent_bytes/ { sent += $NF }
    /^minio_api_requests_traffic_received_bytes/ { received += $NF }
    END { printf "%.0f requests, %.2f GB read, %.2f GB written\n", requests, sent / 1e9, received / 1e9 }'
}

# An event leaves about 0.4 bytes of output. The time counts from the common start, so the slowest host's is the store's.
bare_uploads() {
  local at=${1:?name a Unix time, the same on every host} files=${2:-2} file
  head -c $((events * 2 / 5 / ${#workers[@]} / files)) /dev/urandom >"$dir/bare-upload"
  ((EPOCHSECONDS < at)) || fail "the time $at has passed"
  sleep_until "$at"
  for ((file = 0; file < files; file++)); do
    printf '%s\tupload-file = "%s"\n' "$at-$index-$file" "$dir/bare-upload"
  done | stored_input=$bucket/bare transfer 1 >/dev/null
  awk -v at="$at" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.2f s\n", now - at }'
}

make_bucket() {
  local gateway status
  for gateway in "${gateways[0]}" "${audit_gateways[0]}"; do
    status=$(s3 -o /dev/null -w '%{http_code}' -X PUT "$gateway/$bucket")
    [[ $status == 200 || $status == 409 ]] || return 1
  done
}

ready() {
  local wanted=$((${#workers[@]} * ${NIGHT_WORKERS:-1})) alive=0 store=down
  while ((SECONDS < patience)); do
    [[ $store == up ]] || { make_bucket && store=up; } || true
    alive=$(ask_leader /v1/status | jq '[.workers[] | select(.alive)] | length') || alive=0
    [[ $store == up ]] && ((alive >= wanted)) && break
    sleep 1
  done
  echo "The store is $store, and $alive of $wanted workers are alive."
  [[ $store == up ]] && ((alive >= wanted))
}

coordinators_now() {
  local name
  for name in "${coordinators[@]}"; do
    { api "$name" /v1/node || true; } &
  done
  wait
}

# The share of a machine past the last file holds none, but says how many the night has.
count_files() {
  local count=$dir/files-$events-${NIGHT_UPLOADS:-0}
  [[ -s $count ]] ||
    "$reckon" generate "$input" "${night[@]}" --share 999998/999999 --json | jq .files_of_night >"$count"
  cat "$count"
}

pipeline() {
  local usual=$deploy/../examples/settlement/settlement.sql
  if [[ ${NIGHT_HARD:-} ]]; then
    sed 's/PARTITION BY shipment_id, event_type, leg/PARTITION BY shipment_id, leg/' "$usual" >"$dir/hard.sql"
    echo "$dir/hard.sql"
  else
    echo "$usual"
  fi
}

prepare() {
  "$reckon" prepare "$(pipeline)" --cluster "$cluster" --set day=2027-01-04 --input "s3://$stored_input" "$@"
}

# insist COMPLAINT COMMAND...
insist() {
  until "${@:2}"; do
    ((SECONDS < patience)) || fail "$1"
    sleep 0.3
  done
}

read_status() { cluster_status=$(ask_leader /v1/status); }
status_says() { read_status && jq -e "$@" <<<"$cluster_status" >/dev/null; }

# Sets `submission` to the arguments of the run.
draft() {
  local key=$1 files last source=(--input "$input" --input-on-workers)
  [[ ${NIGHT_FROM_STORE:-} ]] && source=(--input "s3://$stored_input")
  files=$(count_files)
  insist "no coordinator answers as the leader" read_status
  # Every run settles the same day, so it replaces the one that stands.
  last=$(jq -r --arg key "$key" \
    'first(.runs[] | select(.state == "published" and .key != $key and (.replaced_by // $key) == $key) | .key)' <<<"$cluster_status")
  submission=("$(pipeline)" --cluster "$cluster" --key "$key" --set day=2027-01-04 --json "${source[@]}" --expect-files "$files")
  [[ ! $last ]] || submission+=(--replaces "$last")
  submission+=("${@:2}")
}

# submit KEY [START]
submit() {
  local run=$dir/runs/$1 at=${2:-} status=0
  coordinators_now >"$run.before"
  sleep_until "${at:-0}"
  "$reckon" run "${submission[@]}" >"$run.json" || status=$?
  if [[ $at ]]; then
    awk -v at="$at" -v now="$EPOCHREALTIME" \
      'BEGIN { printf "The client had its answer %.1f s after the start at %d.\n", now - at, at }' | tee "$run.close"
    traffic >>"$run.traffic" || true
    awk '{ for (i = 1; i <= NF; i++) grown[i] = $i - was[i]; split($0, was) }
      END { if (NR == 2) printf "The store served %d requests, with %.2f GB read and %.2f GB written.\n", grown[1], grown[3], grown[6] }' "$run.traffic"
  fi
  ask_leader "/v1/runs/$1/detail" >"$run.timeline" || true
  coordinators_now >"$run.after"
  if jq -es 'any(.seconds)' "$run.json" >/dev/null; then report "$1"; else cat "$run.json" >&2; fi
  return "$status"
}

run() {
  draft "${1:?name a key}" "${@:2}"
  submit "$1"
}

# The hosts of a close agree through marks in the store. The client's holds the id of its try, a word and a Unix time.
put_mark() { s3 -f -o /dev/null -X PUT -d "$2" "$marks/$1"; }
hear() { read -r try word at < <(s3 -f "$marks/client" && echo) && [[ $word == "$1" || $word == failed ]]; }
tell() { put_mark client "$try $1 ${2:-$EPOCHSECONDS}"; }

# The client keeps renewing its call, so one from before this step is an earlier try's.
is_called() { hear stop && ((at > began)); }
is_started() { hear start && [[ $try == "$called" ]]; }

# Workers stop only for a client that is ready, and start again whatever becomes of it.
close_on_worker() {
  local began=$EPOCHSECONDS try word at called
  insist "no client has called, so the workers were left alone" is_called
  [[ $word == stop ]] || fail "the client gave up, so the workers were left alone"
  called=$try
  trap start EXIT
  stop worker
  rm -rf "$dir"/worker-*
  insist "the store does not take this host's mark" put_mark "stopped-$index" "$called"
  insist "the client has not named the start" is_started
  [[ $word == start ]] || fail "the client gave up"
  sleep_until "$at"
  trap - EXIT
  start
}

have_stopped() {
  local line
  tell stop || return
  while read -r line; do
    [[ $(s3 -f "$marks/stopped-$line") == "$try" ]] || return
  done < <(awk '{ for (i = 2; i <= NF; i++) if ($i == "worker") print NR - 1 }' "$hosts")
}

close_on_client() {
  local key=$1 at
  try=$EPOCHREALTIME
  trap 'tell failed || true' EXIT
  draft "$@"
  # shellcheck disable=SC2016 # The variable is jq's.
  jq -e --arg key "$key" 'all(.runs[]; .key != $key)' <<<"$cluster_status" >/dev/null || fail "the key $key has had its run, so take another"
  insist "another run is still under way" status_says 'all(.runs[]; .state | IN("queued", "running", "committed") | not)'
  insist "not every worker's host has stopped its workers" have_stopped
  insist "the leader still sees a worker" status_says 'all(.workers[]; .alive | not)'
  traffic >"$dir/runs/$key.traffic" || : >"$dir/runs/$key.traffic"
  at=${NIGHT_START:-$((EPOCHSECONDS + 3))}
  insist "the store does not take the start" tell start "$at"
  if ((EPOCHSECONDS + 1 >= at)); then
    [[ ! ${NIGHT_START:-} ]] || fail "it is too late to start at $at"
    echo "The store was slow to take the start, so some hosts may begin late, and the time may be too long." >&2
  fi
  trap - EXIT
  submit "$key" "$at"
}

close() {
  marks=${gateways[0]}/$bucket/closes/$api_port/${1:?name a key}
  if is worker; then
    close_on_worker
  elif is client; then
    close_on_client "$@"
  fi
}

report() {
  local run=$dir/runs/${1:?name a key}
  jq -r -f "$deploy/report.jq" --slurpfile timeline "$run.timeline" \
    --slurpfile before "$run.before" --slurpfile after "$run.after" "$run.json"
}

case $step in
  generate | bare-reads | bare-uploads | expect | check) if is worker; then "${step/-/_}" "$@"; fi ;;
  start | stop | ready | upload | sample | prepare | run | close | traffic | report) "$step" "$@" ;;
  forget-work) forget_work "$@" ;;
  init) if is coordinator; then "$reckon" coordinator init --id "$host" --members "$members" --dir "$state/ledger"; fi ;;
  drop-caches) sync && echo 3 >/proc/sys/vm/drop_caches ;;
  reckon) exec "$reckon" "$@" ;;
  *) usage ;;
esac
