#!/usr/bin/env bash
# Made carried-0.15.0.tar.gz and the samples release-0.15.0, format-8 and release-0.16.0, which never change:
# make-carried.sh CHECKOUT, in an empty folder. It leaves the archive, the folder ledger, and cluster/warehouse.
set -euo pipefail
reckon=$1/bin/reckon
call() { "$reckon" "$@" --cluster cluster; }
night() { call run night.sql --input input --set "n=$1" --set "amount=$2" --key "${@:3}"; }

cat >plain.sql <<'SQL'
CREATE TABLE moves AS SELECT getvariable('n')::INT AS night, getvariable('amount')::INT AS amount;
CREATE VIEW history AS
FROM read_parquet('published/night-*/balance/*.parquet', columns = {night: 'INTEGER', balance: 'INTEGER'})
WHERE night < getvariable('n')::INT;
CREATE TABLE balance AS
SELECT night, amount + coalesce((SELECT arg_max(balance, night) FROM history), 0) AS balance FROM moves;
SQL
cat plain.sql - >night.sql <<<'CREATE UNIQUE INDEX nights ON moves (night);'
mkdir input

# The log holds the members' addresses, so they are chosen here, as in make-examples.sh.
addresses=(127.0.0.1:11751 127.0.0.1:11754 127.0.0.1:11757)
members=coordinator-1=${addresses[0]},coordinator-2=${addresses[1]},coordinator-3=${addresses[2]}
"$reckon" credentials --dir cluster/credentials
for id in coordinator-{1,2,3}; do
  "$reckon" coordinator init --id "$id" --members "$members" --dir "cluster/nodes/$id" --credentials cluster/credentials
done
printf '{"format":1,"coordinators":["%s","%s","%s"],"size":{"workers":1,"slots":1,"worker_memory":"600m"}}\n' "${addresses[@]}" \
  >cluster/cluster.json
trap '"$reckon" cluster stop --dir cluster' EXIT
"$reckon" cluster start --dir cluster

call run plain.sql --input input --set n=1 --set amount=100 --key night-1
call index adopt night.sql --run night-1
night 2 100 night-2
night 3 100 night-3
call run plain.sql --input input --set n=4 --set amount=100 --key night-4
call index adopt night.sql --run night-4
night 2 10 night-2-b --replaces night-2
# Enough entries for a snapshot.
last=0
while [[ -z $(find cluster/nodes/coordinator-1 -name 'snapshot*') ]]; do
  call series advance PAD $((++last)) >/dev/null
done
if [[ $("$reckon" run --help) == *--allow-stale* ]]; then
  night 4 100 night-4-b --replaces night-4 --allow-stale
  night 5 100 night-5
  night 4 10 night-4-c --replaces night-4-b
fi
sleep 5
call status --json >status.json
"$reckon" cluster stop --dir cluster
trap - EXIT

rm -rf cluster/credentials cluster/logs cluster/pids cluster/nodes/worker-1
tar -czf carried.tar.gz --format=posix --owner=0 --group=0 --numeric-owner cluster input ./*.sql status.json
member=cluster/nodes/coordinator-1/ledger
mkdir ledger
cp "$member/member.json" "$member"/log/*/current/log_inprogress_* ledger
perl -0777 -pi -e 's/(?<!\0)\0{8}\K\0+\z//' ledger/log_inprogress_* # Ratis fills the rest of a megabyte with zeros.
cp "$member"/log/*/sm/snapshot.*_511 ledger/snapshot
jq '{series, runs: [.runs[] | {key, id: .run_id, state, entries: .log_entries, retired, numbers: [], error: (.error // "")}]}' \
  status.json >ledger/told.json
