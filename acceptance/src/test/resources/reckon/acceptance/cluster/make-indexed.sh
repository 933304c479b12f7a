#!/usr/bin/env bash
# Made each indexed-RELEASE.tar.gz, which never changes: make-indexed.sh CHECKOUT_OF_THAT_RELEASE S3_ADDRESS, in an empty folder.
# The address has scans.parquet, uploaded in parts of 5 MiB, 6 MiB and the rest, with a column id beside a large one.
# The samples release-0.14.0 of the modules ledger and storage are taken from that release's archive.
set -euo pipefail
reckon=$1/bin/reckon
scans=$2
release=$("$reckon" --version | grep -oE '0\.[0-9]+\.0')
call() { "$reckon" "$@" --cluster cluster; }

cat >night.sql <<'SQL'
CREATE TABLE invoices AS SELECT next_number('INV', row_number() OVER (ORDER BY id)) AS no, id FROM read_csv('*.csv');
CREATE UNIQUE INDEX ids ON invoices (id);
SQL
echo "CREATE TABLE fees AS SELECT 5 AS fee;" >fees.sql
echo "CREATE TABLE scans AS SELECT sum(id) AS total FROM 'scans.parquet';" >scans.sql
echo "CREATE TABLE report AS SELECT count(*) AS n FROM 'published/endless/hashes/*.parquet';" >report.sql
echo "CREATE TABLE hashes AS SELECT max(hash(range)) AS n FROM range(1000000000000000);" >endless.sql
for day in 1 2 3; do
  mkdir -p "input/$day"
  printf '%s\n' id "${day}0" "${day}1" "${day}2" >"input/$day/orders.csv"
done
find input -type f -exec touch -d '10 minutes ago' {} +

# The log holds the members' addresses, so they are chosen here, as in make-examples.sh.
port=$((11601 + 10 * ${release:2:2}))
addresses=("127.0.0.1:$port" "127.0.0.1:$((port + 3))" "127.0.0.1:$((port + 6))")
members=coordinator-1=${addresses[0]},coordinator-2=${addresses[1]},coordinator-3=${addresses[2]}
"$reckon" credentials --dir cluster/credentials
for id in coordinator-{1,2,3}; do
  "$reckon" coordinator init --id "$id" --members "$members" --dir "cluster/nodes/$id" --credentials cluster/credentials
done
printf '{"format":1,"coordinators":["%s","%s","%s"],"size":{"workers":1,"slots":1,"worker_memory":"600m"}}\n' "${addresses[@]}" \
  >cluster/cluster.json
trap '"$reckon" cluster stop --dir cluster' EXIT
"$reckon" cluster start --dir cluster

call run night.sql --input input/1 --key night-1
call run fees.sql --input input --key fees-1
call index adopt night.sql --run 'fees-*' --skip
call namespace create billing 'fees-*'
call namespace drop billing
call namespace create billing 'night-*'
call namespace create dropped '*'
call namespace drop dropped
call run scans.sql --input "$scans" --key scans
# Enough entries for a snapshot.
last=0
while [[ -z $(find cluster/nodes/coordinator-1 -name 'snapshot*') ]]; do
  call series advance PAD $((++last)) >/dev/null
done
call run night.sql --input input/2 --key night-2
# The log gets a run without a plan.
for key in endless report; do
  call run "$key.sql" --input input --key "$key" &
  until call status --json | jq -e --arg key "$key" '.runs[] | select(.key == $key and .run_id > "")' >/dev/null; do sleep 1; done
done
call cancel report
call cancel endless
wait
sleep 5
call status --json >status.json
"$reckon" cluster stop --dir cluster
trap - EXIT

rm -rf cluster/credentials cluster/logs cluster/pids cluster/nodes/worker-1
tar -czf "indexed-$release.tar.gz" --format=posix --owner=0 --group=0 --numeric-owner cluster input ./*.sql status.json
