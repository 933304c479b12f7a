#!/usr/bin/env bash
# Made the samples format-9 of the ledger and format-5-projects of the warehouse, which never change:
# make-projects.sh CHECKOUT, in an empty folder. It leaves the folders ledger and warehouse.
set -euo pipefail
reckon=$1/bin/reckon
addresses=127.0.0.1:11751,127.0.0.1:11754,127.0.0.1:11757
members=c1=127.0.0.1:11751,c2=127.0.0.1:11754,c3=127.0.0.1:11757
export XDG_DATA_HOME=$PWD/client # A new cluster starts its numbers at 1.
declare -A pids
call() { "$reckon" "$@" --cluster "$addresses" --credentials credentials; }
start() {
  "$reckon" coordinator --id "$1" --members "$members" --dir "$1" --credentials credentials \
    --warehouse "$PWD/warehouse" --input-root "$PWD/input" >>"$1.log" 2>&1 &
  pids[$1]=$!
}
stop() {
  kill -9 "${pids[$1]}"
  wait "${pids[$1]}" || true
  unset "pids[$1]"
}
post() { curl -sSfL -o /dev/null -H "Authorization: Bearer $(cat credentials/token)" -d "$2" "http://127.0.0.1:11751/v1/$1"; }
await() { until call status --json 2>/dev/null | jq -e "$1" >/dev/null; do sleep 1; done; }

cat >night.sql <<'SQL'
CREATE TABLE bills AS SELECT next_number('INV', range + 1) AS no, getvariable('n')::INT * 10 + range AS item FROM range(2);
CREATE UNIQUE INDEX items ON bills (item);
CREATE CHECK odd WARN AS FROM bills WHERE item % 2 = 1;
CREATE CHECK large AS FROM bills WHERE item > 50;
SQL
mkdir -p input warehouse

# One of each kind of record that format 9 adds.
tenant() {
  call project create "$1" --input-root "$PWD/input"
  call token create "$1-analyst" --role analyst --project "$1" >/dev/null
  call run night.sql --input input --set n=1 --key "$1/night-1"
  call run night.sql --input input --set n=9 --key "$1/night-9" && exit 1
  call index start "$1/spare"
  # These share rounds.
  local senders=()
  for n in {1..12}; do
    post "series/$1-$n" '{"last": 1}' &
    senders+=($!)
  done
  wait "${senders[@]}"
}

"$reckon" credentials --dir credentials
trap 'kill "${pids[@]}"' EXIT
for id in c1 c2 c3; do
  "$reckon" coordinator init --id "$id" --members "$members" --dir "$id" --credentials credentials
done
for id in c1 c2 c3; do start "$id"; done
"$reckon" worker --coordinators "$addresses" --listen 127.0.0.1:11760 --dir worker --credentials credentials \
  --slots 1 --memory 600m --input-root "$PWD/input" >worker.log 2>&1 &
pids[worker]=$!
await 'any(.nodes[]; .role == "worker" and .alive)'

tenant early
# Enough entries for a snapshot.
last=0
while [[ -z $(find c1 -name 'snapshot*') ]]; do post series/PAD/advance "{\"last\": $((++last))}"; done
tenant late
post runs "$(jq -n --arg input "$PWD/input" \
  '{key: "open", input: $input, sql: "CREATE TABLE t AS SELECT max(hash(range)) AS h FROM range(1000000000000000)"}')"

# The two that are left begin an era.
stop c3
stop c2
start c2
await '.runs[] | select(.key == "open")'
call run night.sql --input input --set n=2 --key late/night-2 --priority high
sleep 5
call status --json >status.json
stop c1

mkdir ledger
cp c1/ledger/member.json c1/ledger/log/*/current/log_* ledger
perl -0777 -pi -e 's/(?<!\0)\0{8}\K\0+\z//' ledger/log_inprogress_* # Ratis fills the rest of a megabyte with zeros.
cp c1/ledger/log/*/sm/snapshot.*_511 ledger/snapshot
jq '{series, runs: [.runs[] | {key, id: .run_id, state, entries: .log_entries, retired,
  numbers: [.series[]? | .first, .last], error: (.error // "")}]}' status.json >ledger/told.json
