#!/usr/bin/env bash
# Made each examples-RELEASE.tar.gz, which never changes: make-examples.sh CHECKOUT_OF_THAT_RELEASE, in an empty folder.
# An archive holds a cluster that has billed with the manual's pipelines as they were before indexes, and their input.
set -euo pipefail
checkout=$1
reckon=$checkout/bin/reckon
release=$("$reckon" --version | grep -oE '0\.[0-9]\.0')

cp "$checkout/examples/settlement/settlement.sql" .
# The README's pipeline, in a series of its own.
cat >invoices.sql <<'SQL'
CREATE TABLE invoices AS
SELECT next_number('ORD', row_number() OVER (ORDER BY customer)) AS invoice_no, customer, sum(amount) AS total
FROM read_csv('orders/*.csv', types = {amount: 'DECIMAL(12,2)'}) GROUP BY customer;
SQL
# The week's pipelines, as release 0.4.0 had them.
cat >night.sql <<'SQL'
CREATE VIEW unbilled AS
SELECT * FROM read_csv('*.csv', types = {amount: 'DECIMAL(12,2)'})
ANTI JOIN read_parquet('published/night-*/billed/*.parquet', columns = {shipment: 'BIGINT'}) USING (shipment)
QUALIFY row_number() OVER (PARTITION BY shipment ORDER BY shipped DESC) = 1;
CREATE TABLE too_old AS SELECT * FROM unbilled WHERE shipped < CAST(getvariable('day') AS DATE) - 60;
CREATE TABLE billed AS SELECT * FROM unbilled ANTI JOIN too_old USING (shipment);
CREATE TABLE invoices AS
SELECT next_number('INV', row_number() OVER (ORDER BY customer)) AS invoice_no, customer, sum(amount) AS total
FROM billed GROUP BY customer;
SQL
if [[ $release == 0.8.0 ]]; then
  awk '/^```/ { inside = 0 } /^-- night.sql/ { inside = 1 } inside' "$checkout/docs/week.md" >night.sql
fi
cat >credit.sql <<'SQL'
CREATE TABLE credit_notes AS
SELECT next_number('CRN', row_number() OVER (ORDER BY invoice_no)) AS credit_no, invoice_no, customer, -total AS total
FROM read_parquet('published/' || getvariable('wrong') || '/invoices/*.parquet');
SQL
cat >month.sql <<'SQL'
CREATE TABLE monthly_invoices AS
SELECT next_number('MON', row_number() OVER (ORDER BY customer)) AS invoice_no, customer, sum(amount) AS total
FROM read_parquet('published/night-' || getvariable('month') || '-*/billed/*.parquet') GROUP BY customer;
SQL
# It picks its day from the data, and reads a small Parquet file, which release 0.1.0 knew by its footer alone.
cat >picked.sql <<'SQL'
CREATE VIEW events AS SELECT * FROM read_csv('*.csv', types = {amount: 'DECIMAL(12,2)'});
CREATE TABLE lines AS SELECT * FROM events WHERE shipped = (SELECT max(shipped) FROM events);
CREATE TABLE rated_invoices AS
SELECT next_number('PCK', row_number() OVER (ORDER BY customer)) AS invoice_no, customer, sum(amount * rate) AS total
FROM lines JOIN read_parquet('factors/*.parquet') USING (customer) GROUP BY customer;
SQL

mkdir input
cat >made.sql <<'SQL'
CREATE TABLE events AS
SELECT 'e' || i AS event_id, i AS shipment_id, 'DELIVERED' AS event_type, 1 AS leg, 0 AS revision, 'OK' AS status, 1 AS depot_id,
       i % 2 AS customer_id, 7 AS carrier_id, 'STANDARD' AS service, 1 AS origin_zone, 1 AS dest_zone, 10.000 AS weight_kg,
       NULL::DECIMAL(9, 2) AS amount, TIMESTAMP '2027-01-04' + to_hours(2 * i) AS event_time,
       TIMESTAMP '2027-01-09' AS promised_by, TIMESTAMP '2027-01-04' + to_hours(2 * i) AS received_at
FROM range(36) t(i);
CREATE TABLE customers AS
SELECT range AS customer_id, 'Acme' AS name, 'E01' AS entity, 0.19 AS vat_rate, false AS on_hold, TIMESTAMP '2027-01-01' AS updated_at
FROM range(2);
CREATE TABLE rates AS
SELECT 'STANDARD' AS service, 1 AS origin_zone, 1 AS dest_zone, DATE '2026-01-01' AS valid_from, 5.00 AS base_fee, 0.1 AS per_kg;
CREATE TABLE factors AS SELECT 'c' || range AS customer, 1.25 AS rate FROM range(3);
SQL
"$reckon" reference made.sql --input input --out made
mv made input/settlement
rm made.sql
for day in 4 5 6; do
  mkdir -p "input/$day/orders"
  cp -r input/settlement/factors "input/$day"
  awk -v day="$day" 'BEGIN {
    print "order_id,customer,amount"
    for (i = 0; i < 60; i++) printf "%d,c%d,%d.50\n", day * 100000 + i, i % 3, day * 100 + i
  }' >"input/$day/orders/orders.csv"
  awk -v day="$day" 'BEGIN {
    print "shipment,customer,shipped,amount"
    for (i = 0; i < 60; i++) printf "%d,c%d,2027-01-0%d,%d.00\n", day * 1000 + i, i % 3, day, day * 10 + i
  }' >"input/$day/north.csv"
done
find input -type f -exec touch -d '10 minutes ago' {} +

# The log holds the members' addresses, so they are chosen here: others for each release, and below those of other local clusters.
port=$((11601 + 10 * ${release:2:1}))
addresses=("127.0.0.1:$port" "127.0.0.1:$((port + 3))" "127.0.0.1:$((port + 6))")
members=coordinator-1=${addresses[0]},coordinator-2=${addresses[1]},coordinator-3=${addresses[2]}
"$reckon" credentials --dir cluster/credentials
for id in coordinator-{1,2,3}; do
  "$reckon" coordinator init --id "$id" --members "$members" --dir "cluster/nodes/$id" --credentials cluster/credentials
done
printf '{"format":1,"coordinators":["%s","%s","%s"],"size":{"workers":1,"slots":1,"worker_memory":"600m"}}\n' "${addresses[@]}" \
  >cluster/cluster.json
trap '"$reckon" cluster stop --dir cluster' ERR
"$reckon" cluster start --dir cluster
for day in 4 5; do
  "$reckon" run settlement.sql --cluster cluster --input input/settlement --key "settled-$day" --set "day=2027-01-0$day"
  "$reckon" run invoices.sql --cluster cluster --input "input/$day" --key "orders-$day"
  "$reckon" run night.sql --cluster cluster --input "input/$day" --key "night-2027-01-0$day" --set "day=2027-01-0$day"
  "$reckon" run picked.sql --cluster cluster --input "input/$day" --key "picked-$day"
done
"$reckon" run credit.sql --cluster cluster --input input --key credit-4 --set wrong=night-2027-01-04
"$reckon" run month.sql --cluster cluster --input input --key month-2027-01 --set month=2027-01
sleep 5
"$reckon" cluster stop --dir cluster

rm -rf cluster/credentials cluster/logs cluster/pids cluster/nodes/worker-1
tar -czf "examples-$release.tar.gz" --format=posix --owner=0 --group=0 --numeric-owner cluster input ./*.sql
