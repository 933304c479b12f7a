#!/usr/bin/env bash
# Made the samples release-0.18.0 (353d787d) of the ledger and the warehouse, and their format-10 and format-5-exclusions, which
# never change: make-samples.sh CHECKOUT, in an empty folder. It leaves the folders ledger and warehouse.
set -euo pipefail
reckon=$1/bin/reckon
address=127.0.0.1:11771
export XDG_DATA_HOME=$PWD/client # A new cluster starts its numbers at 1.
call() { "$reckon" "$@" --cluster "$address" --credentials credentials; }
post() { curl -sSfL -o /dev/null -H "Authorization: Bearer $(cat credentials/token)" -d "$2" "http://$address/v1/$1"; }
await() { until call status --json 2>/dev/null | jq -e "$1" >/dev/null; do sleep 1; done; }

cat >night.sql <<'SQL'
CREATE TABLE bills AS SELECT next_number('INV', row_number() OVER (ORDER BY item)) AS no, item FROM read_csv('*.csv');
CREATE UNIQUE INDEX items ON bills (item);
CREATE CHECK odd WARN AS FROM bills WHERE item % 2 = 1;
SQL
echo "CREATE TABLE total AS SELECT count(*) AS n FROM 'published/night-*/bills/*.parquet' WHERE item < 50" >total.sql
echo "CREATE TABLE report AS FROM 'published/total-*/total/*.parquet'" >report.sql
echo "CREATE TABLE bills AS SELECT 1 AS fee" >fees.sql
mkdir warehouse
for n in 1 2; do
  mkdir -p input/$n
  printf '%s\n' item "${n}0" "${n}1" >input/$n/north.csv
  printf '%s\n' item "${n}2" >input/$n/south.csv
done
find input -type f -exec touch -d '10 minutes ago' {} +

# One of each kind of record that format 10 changes.
tenant() {
  call project create "$1" --input-root "$PWD/input"
  call series start "$1/INV" 40
  local own=()
  if [[ $("$reckon" series --help) == *separate* ]]; then
    call series separate "$1/INV"
    own=(--for "$1/night-*")
  fi
  call run night.sql --input input/1 --key "$1/night-1" --exclude south.csv
  call run fees.sql --input input/1 --key "$1/fees-1"
  call index adopt night.sql --run "$1/fees-*" --skip "${own[@]}"
  call run total.sql --input input/1 --key "$1/total-1"
  call run night.sql --input input/1 --key "$1/night-1-b" --replaces "$1/night-1"
  call run report.sql --input input/1 --key "$1/report-1" --allow-stale
  call run total.sql --input input/1 --key "$1/total-1-b" --replaces "$1/total-1"
  call run night.sql --input input/2 --key "$1/night-2"
  call retire "$1/night-1"
}

"$reckon" credentials --dir credentials
"$reckon" coordinator init --id c1 --members "c1=$address" --dir c1 --credentials credentials
"$reckon" coordinator --id c1 --members "c1=$address" --dir c1 --credentials credentials \
  --warehouse "$PWD/warehouse" --input-root "$PWD/input" >c1.log 2>&1 &
coordinator=$!
"$reckon" worker --coordinators "$address" --listen 127.0.0.1:11780 --dir worker --credentials credentials \
  --slots 1 --memory 600m --input-root "$PWD/input" >worker.log 2>&1 &
worker=$!
trap 'kill -9 "$coordinator" "$worker"' EXIT
await 'any(.nodes[]; .role == "worker" and .alive)'

tenant early
# Enough entries for a snapshot. A refusal takes none in the warehouse.
while [[ -z $(find c1 -name 'snapshot*') ]]; do post runs '{"key": "refused", "input": "/dev/null", "sql": "NO"}' 2>/dev/null || true; done
tenant late
sleep 5
call status --json >status.json
kill -STOP "$coordinator"

mkdir ledger
cp c1/ledger/member.json c1/ledger/log/*/current/log_* ledger
perl -0777 -pi -e 's/(?<!\0)\0{8}\K\0+\z//' ledger/log_inprogress_* # Ratis fills the rest of a megabyte with zeros.
cp c1/ledger/log/*/sm/snapshot.*_511 ledger/snapshot
jq '{series, runs: [.runs[] | {key, id: .run_id, state, entries: .log_entries, retired,
  numbers: [.series[]? | .first, .last], error: (.error // "")}]}' status.json >ledger/told.json
