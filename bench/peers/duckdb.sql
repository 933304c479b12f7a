-- The settlement example tuned by hand for DuckDB. duck.py runs it.

SET preserve_insertion_order = false;
SET enable_external_file_cache = false;

CREATE TEMP TABLE customers AS
SELECT customer_id, name, entity, vat_rate, on_hold FROM (
    SELECT *, row_number() OVER (PARTITION BY customer_id
                                 ORDER BY updated_at DESC, on_hold DESC, vat_rate) AS version
    FROM read_parquet('customers/*.parquet'))
WHERE version = 1;

CREATE VIEW rates AS
SELECT service, origin_zone, dest_zone, base_fee, per_kg FROM (
    SELECT *, row_number() OVER (PARTITION BY service, origin_zone, dest_zone
                                 ORDER BY valid_from DESC, base_fee, per_kg) AS version
    FROM read_parquet('rates/*.parquet')
    WHERE valid_from <= CAST(getvariable('day') AS DATE))
WHERE version = 1;

-- The filter on event_type commutes with dedup [1]. Unlike IN, list_contains runs in the scan.
CREATE TEMP TABLE scanned AS
SELECT shipment_id, event_type, leg, depot_id, customer_id, carrier_id, service, origin_zone,
       dest_zone, weight_kg, amount, event_time, event_time <= promised_by AS punctual,
       revision, received_at, event_id,
       status = 'OK' AND CAST(event_time AS DATE) = CAST(getvariable('day') AS DATE) AS counts
FROM read_parquet('events/*.parquet')
WHERE list_contains(['DELIVERED', 'SURCHARGE', 'DAMAGE_CLAIM'], event_type);

CREATE VIEW paying AS SELECT customer_id FROM customers WHERE NOT on_hold;

-- Most shipments have one event of each type, so only the rest are sorted for [1], [4] and [5].
CREATE TEMP TABLE losers AS
WITH contested AS (
    SELECT rowid AS id, *,
           row_number() OVER (PARTITION BY shipment_id, event_type, leg
                              ORDER BY revision DESC, received_at DESC, event_id) AS version
    FROM scanned
    SEMI JOIN (SELECT shipment_id, event_type FROM scanned GROUP BY ALL HAVING count(*) > 1)
         USING (shipment_id, event_type))
SELECT id FROM contested WHERE version > 1
UNION ALL
SELECT id FROM contested SEMI JOIN paying USING (customer_id)
WHERE version = 1 AND counts AND event_type <> 'SURCHARGE'
QUALIFY row_number() OVER (PARTITION BY shipment_id, event_type
                           ORDER BY CASE WHEN event_type = 'DAMAGE_CLAIM' THEN event_time END,
                                    CASE WHEN event_type = 'DELIVERED' THEN -leg ELSE leg END) > 1;

CREATE TEMP TABLE todays_events AS
SELECT shipment_id, event_type, leg, depot_id, customer_id, carrier_id, service, origin_zone,
       dest_zone, weight_kg, amount, event_time, punctual, on_hold
FROM scanned ANTI JOIN losers ON id = scanned.rowid LEFT JOIN customers USING (customer_id)
WHERE counts;

CREATE VIEW billable AS SELECT * FROM todays_events WHERE NOT on_hold;

CREATE VIEW deliveries AS SELECT * FROM billable WHERE event_type = 'DELIVERED';

CREATE VIEW claims AS SELECT * FROM billable WHERE event_type = 'DAMAGE_CLAIM';

CREATE TEMP TABLE carrier_ranks AS
SELECT *,
       rank() OVER (ORDER BY on_time / shipments DESC) AS punctuality_rank,
       dense_rank() OVER (ORDER BY weight_kg DESC) AS volume_rank
FROM (SELECT carrier_id,
             count(*) AS shipments,
             count(CASE WHEN punctual THEN 1 END) AS on_time,
             sum(weight_kg) AS weight_kg
      FROM deliveries GROUP BY carrier_id);

CREATE VIEW customer_tiers AS
SELECT customer_id, ntile(100) OVER (ORDER BY weight_kg DESC, customer_id) AS percentile
FROM (SELECT customer_id, sum(weight_kg) AS weight_kg FROM deliveries GROUP BY customer_id);

CREATE TABLE depot_scorecard AS
SELECT depot_id, claims, claimed, rank() OVER (ORDER BY claimed DESC) AS damage_rank
FROM (SELECT depot_id, count(*) AS claims, CAST(sum(amount) AS DECIMAL(18, 2)) AS claimed
      FROM claims GROUP BY depot_id);

CREATE TEMP TABLE charges AS
SELECT d.customer_id, d.carrier_id, d.shipment_id, d.leg, d.event_time, 'FREIGHT' AS kind,
       CAST(round((r.base_fee + r.per_kg * d.weight_kg)
                  * CASE WHEN t.percentile = 1 THEN 0.90
                         WHEN t.percentile <= 10 THEN 0.95 ELSE 1.00 END
                  * CASE WHEN k.punctuality_rank <= 100 THEN 1.02 ELSE 1.00 END, 2)
            AS DECIMAL(12, 2)) AS amount
FROM deliveries d
JOIN rates r ON r.service = d.service AND r.origin_zone = d.origin_zone AND r.dest_zone = d.dest_zone
JOIN customer_tiers t ON t.customer_id = d.customer_id
JOIN carrier_ranks k ON k.carrier_id = d.carrier_id
UNION ALL
SELECT customer_id, carrier_id, shipment_id, leg, event_time, 'SURCHARGE' AS kind,
       CAST(amount AS DECIMAL(12, 2)) AS amount
FROM billable WHERE event_type = 'SURCHARGE';

CREATE TABLE suspense AS
SELECT shipment_id, event_type, leg, customer_id,
       CASE WHEN on_hold THEN 'ON_HOLD' ELSE 'UNKNOWN_CUSTOMER' END AS reason
FROM todays_events WHERE on_hold OR on_hold IS NULL
UNION ALL
SELECT d.shipment_id, d.event_type, d.leg, d.customer_id, 'NO_RATE'
FROM deliveries d
LEFT JOIN rates r
  ON r.service = d.service AND r.origin_zone = d.origin_zone AND r.dest_zone = d.dest_zone
WHERE r.base_fee IS NULL;

CREATE TABLE invoices AS
SELECT c.entity,
       next_number('INV-' || c.entity,
                   row_number() OVER (PARTITION BY c.entity ORDER BY c.customer_id)) AS invoice_no,
       c.customer_id, c.name, s.line_count, s.net,
       CAST(round(s.net * c.vat_rate, 2) AS DECIMAL(18, 2)) AS vat
FROM (SELECT customer_id, count(*) AS line_count, CAST(sum(amount) AS DECIMAL(18, 2)) AS net
      FROM charges GROUP BY customer_id) s
JOIN customers c ON c.customer_id = s.customer_id;

CREATE TABLE invoice_lines AS
SELECT i.entity, i.invoice_no,
       row_number() OVER (PARTITION BY h.customer_id
                          ORDER BY h.event_time, h.shipment_id, h.kind, h.leg) AS line_no,
       h.shipment_id, h.kind, h.event_time, h.amount
FROM charges h JOIN invoices i ON i.customer_id = h.customer_id;

CREATE TABLE credit_notes AS
SELECT c.entity,
       next_number('CRN-' || c.entity,
                   row_number() OVER (PARTITION BY c.entity ORDER BY c.customer_id)) AS credit_note_no,
       c.customer_id, s.claims, s.amount
FROM (SELECT customer_id, count(*) AS claims, CAST(sum(amount) AS DECIMAL(18, 2)) AS amount
      FROM claims GROUP BY customer_id) s
JOIN customers c ON c.customer_id = s.customer_id;

CREATE TABLE carrier_statements AS
SELECT next_number('STM', row_number() OVER (ORDER BY k.volume_rank, k.carrier_id)) AS statement_no,
       k.carrier_id, k.shipments, k.punctuality_rank, k.volume_rank,
       CAST(round(s.freight * CASE WHEN k.punctuality_rank <= 100 THEN 0.72 ELSE 0.70 END, 2)
            AS DECIMAL(18, 2)) AS payout
FROM (SELECT carrier_id, CAST(sum(amount) AS DECIMAL(18, 2)) AS freight
      FROM charges WHERE kind = 'FREIGHT' GROUP BY carrier_id) s
JOIN carrier_ranks k ON k.carrier_id = s.carrier_id;

CREATE TABLE journal AS
SELECT next_number('JRN', row_number() OVER (ORDER BY series, document_no)) AS entry_no,
       series, document_no, amount
FROM (SELECT 'INV-' || entity AS series, invoice_no AS document_no,
             CAST(net + vat AS DECIMAL(18, 2)) AS amount FROM invoices
      UNION ALL
      SELECT 'CRN-' || entity, credit_note_no, -amount FROM credit_notes
      UNION ALL
      SELECT 'STM', statement_no, -payout FROM carrier_statements);
