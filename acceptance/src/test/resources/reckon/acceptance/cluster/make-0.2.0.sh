#!/usr/bin/env bash
# Made 0.2.0.tar.gz, which never changes: make-0.2.0.sh RECKON_OF_THAT_RELEASE, in an empty folder.
set -euo pipefail
reckon=$1

cat >invoices.sql <<'SQL'
CREATE TABLE invoices AS
SELECT next_number('INV', row_number() OVER (ORDER BY customer)) AS no, customer, sum(cents) AS total
FROM read_csv('day=' || getvariable('day') || '/*.csv') GROUP BY customer;
SQL
cat >unbilled.sql <<'SQL'
CREATE TABLE "billed orders" AS
SELECT next_number('ORD', row_number() OVER (ORDER BY id)) AS no, id
FROM read_parquet('orders/*.parquet')
ANTI JOIN read_parquet('published/*/billed orders/*.parquet', columns = {id: 'BIGINT'}) USING (id);
SQL
cat >report.sql <<'SQL'
CREATE TABLE report AS SELECT hour(TIMESTAMPTZ '2027-01-04 12:00:00Z') AS hour, count(*) AS orders FROM read_csv('day=1/*.csv');
SQL
for day in 1 2 3 4; do
  mkdir -p "input/day=$day"
  # Larger than what that release hashed of a file.
  awk -v day="$day" 'BEGIN {
    print "id,customer,cents,note"
    for (i = 0; i < 6000; i++) printf "%d,%d,%d,%050d\n", day * 10000 + i, i % 3, day, 0
  }' >"input/day=$day/depot.csv"
done
echo "CREATE TABLE orders AS SELECT range AS id FROM range(5);" >orders.sql
"$reckon" reference orders.sql --input input --out made
mv made/orders input/orders
rm -r made orders.sql

# The log holds the members' addresses, so they are chosen here: below those of other local clusters.
members=coordinator-1=127.0.0.1:11601,coordinator-2=127.0.0.1:11604,coordinator-3=127.0.0.1:11607
"$reckon" credentials --dir cluster/credentials
for id in coordinator-{1,2,3}; do
  "$reckon" coordinator init --id "$id" --members $members --dir "cluster/nodes/$id" --credentials cluster/credentials
done
echo '{"format":1,"coordinators":["127.0.0.1:11601","127.0.0.1:11604","127.0.0.1:11607"],"size":{"workers":1,"slots":1,"worker_memory":"600m"}}' \
  >cluster/cluster.json
"$reckon" cluster start --dir cluster
run() { "$reckon" run "$@" --input input --cluster cluster; }
run invoices.sql --key night-1 --set day=1
run invoices.sql --key night-2 --set day=2
run unbilled.sql --key orders:1
run report.sql --key report --time-zone Asia/Tokyo
run invoices.sql --key night-3 --set day=3
"$reckon" series start CRN 9000 --cluster cluster
sleep 5
"$reckon" cluster stop --dir cluster

# Retention, as that release's runbook had it.
rm -r cluster/warehouse/night-1
rm -r cluster/credentials cluster/logs cluster/pids
tar -czf 0.2.0.tar.gz --owner=0 --group=0 --numeric-owner cluster input ./*.sql
