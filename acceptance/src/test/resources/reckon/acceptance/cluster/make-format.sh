#!/usr/bin/env bash
# Made each format-N.tar.gz, which never changes: make-format.sh CHECKOUT N, in an empty folder.
# The checkouts of the ledger's formats 4 to 10 were 043a764d, 73991b96, aafa2260, 7e6d0166, e2372438, a1dc032c and cf8e30e6.
set -euo pipefail
reckon=$1/bin/reckon
format=$2
call() { "$reckon" "$@" --cluster cluster; }

cat >night.sql <<'SQL'
CREATE TABLE invoices AS SELECT next_number('INV', row_number() OVER (ORDER BY id)) AS no, id FROM read_csv('*.csv');
CREATE UNIQUE INDEX ids ON invoices (id);
SQL
for day in 1 2 3; do
  mkdir -p "input/$day"
  printf '%s\n' id "${day}0" "${day}1" "${day}2" >"input/$day/orders.csv"
done
find input -type f -exec touch -d '10 minutes ago' {} +

# The log holds the members' addresses, so they are chosen here, as in make-examples.sh.
port=$((11801 + 10 * format))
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
# Enough entries for a snapshot, so that one night lies in it and the others in the log.
last=0
while [[ -z $(find cluster/nodes/coordinator-1 -name 'snapshot*') ]]; do
  call series advance PAD $((++last)) >/dev/null
done
call run night.sql --input input/2 --key night-2
call run night.sql --input input/2 --key night-2-b --replaces night-2
"$reckon" cluster stop --dir cluster
trap - EXIT

grep -Eq "\"format\" *: *$format\b" cluster/nodes/coordinator-1/ledger/member.json
rm -rf cluster/credentials cluster/logs cluster/pids cluster/nodes/worker-1
tar -czf "format-$format.tar.gz" --format=posix --owner=0 --group=0 --numeric-owner cluster input night.sql
