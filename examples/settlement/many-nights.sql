-- Harrowgate Freight's settlement over many nights. It publishes the tables of settlement.sql, but
-- claims what it bills instead of its day. So it can bill whatever tonight's files hold: an event
-- that comes late is billed when it arrives, and one that comes again is left out. A late depot
-- needs only a second run under a new key, over all of that day's files, so that its shipments are
-- priced by the whole day's ranks. The variable `day` picks the rates.
--
-- A shipment's freight is billed once, however often it is delivered. So is each leg's surcharge,
-- and a shipment's damage is credited once. A correction of what an earlier run has billed changes
-- nothing until that run is replaced. What is in suspense is billed when a later run reads it again.
--
-- `reckon generate --rising-ids --day DAY` writes nights for it.

-- Depots upload each other's scans and later correct them. The newest revision counts.
CREATE VIEW events AS
SELECT * FROM (
    SELECT *, row_number() OVER (PARTITION BY shipment_id, event_type, leg
                                 ORDER BY revision DESC, received_at DESC, event_id) AS version
    FROM read_parquet('events/*.parquet'))
WHERE version = 1;

-- The newest record of each customer.
CREATE VIEW customers AS
SELECT customer_id, name, entity, vat_rate, on_hold FROM (
    SELECT *, row_number() OVER (PARTITION BY customer_id
                                 ORDER BY updated_at DESC, on_hold DESC, vat_rate) AS version
    FROM read_parquet('customers/*.parquet'))
WHERE version = 1;

-- The rate in force on the billing day.
CREATE VIEW rates AS
SELECT service, origin_zone, dest_zone, base_fee, per_kg FROM (
    SELECT *, row_number() OVER (PARTITION BY service, origin_zone, dest_zone
                                 ORDER BY valid_from DESC, base_fee, per_kg) AS version
    FROM read_parquet('rates/*.parquet')
    WHERE valid_from <= CAST(getvariable('day') AS DATE))
WHERE version = 1;

CREATE VIEW chargeable AS
SELECT * FROM events WHERE event_type IN ('DELIVERED', 'SURCHARGE', 'DAMAGE_CLAIM');

-- An old copy of an event can come nights after its correction, so corrections are claimed too.
CREATE TEMP TABLE corrections AS
SELECT shipment_id, event_type, leg, revision
FROM chargeable ANTI JOIN claimed('seen_corrections') USING (shipment_id, event_type, leg, revision)
WHERE revision > 0;
CREATE UNIQUE INDEX seen_corrections ON corrections (shipment_id, event_type, leg, revision);

-- A correction can void an event, so that test follows the dedup.
CREATE VIEW valid AS
SELECT e.*, c.on_hold
FROM chargeable e
ANTI JOIN claimed('seen_corrections') s
  ON s.shipment_id = e.shipment_id AND s.event_type = e.event_type AND s.leg = e.leg AND s.revision > e.revision
LEFT JOIN customers c ON c.customer_id = e.customer_id
WHERE e.status = 'OK';

CREATE VIEW unbilled AS
SELECT * FROM valid ANTI JOIN claimed('billed_freight') USING (shipment_id)
WHERE event_type = 'DELIVERED'
UNION ALL
SELECT * FROM valid ANTI JOIN claimed('billed_surcharges') USING (shipment_id, leg)
WHERE event_type = 'SURCHARGE'
UNION ALL
SELECT * FROM valid ANTI JOIN claimed('credited_damage') USING (shipment_id)
WHERE event_type = 'DAMAGE_CLAIM';

CREATE VIEW billable AS SELECT * FROM unbilled WHERE NOT on_hold;

-- A shipment that was delivered twice in tonight's files counts once, with its last leg.
-- Ranks and prices go by all of them, whether this run bills them or an earlier one has.
CREATE VIEW all_deliveries AS
SELECT * FROM (
    SELECT *, row_number() OVER (PARTITION BY shipment_id ORDER BY leg DESC) AS attempt
    FROM valid WHERE event_type = 'DELIVERED' AND NOT on_hold)
WHERE attempt = 1;

CREATE VIEW deliveries AS
SELECT * FROM all_deliveries ANTI JOIN claimed('billed_freight') USING (shipment_id);

-- Only a shipment's first damage claim is paid.
CREATE TEMP TABLE claims AS
SELECT * FROM (
    SELECT *, row_number() OVER (PARTITION BY shipment_id ORDER BY event_time, leg) AS attempt
    FROM billable WHERE event_type = 'DAMAGE_CLAIM')
WHERE attempt = 1;
CREATE UNIQUE INDEX credited_damage ON claims (shipment_id);

-- Carriers ranked by punctuality and by weight carried.
CREATE VIEW carrier_ranks AS
SELECT *,
       rank() OVER (ORDER BY on_time / shipments DESC) AS punctuality_rank,
       dense_rank() OVER (ORDER BY weight_kg DESC) AS volume_rank
FROM (SELECT carrier_id,
             count(*) AS shipments,
             count(CASE WHEN event_time <= promised_by THEN 1 END) AS on_time,
             sum(weight_kg) AS weight_kg
      FROM all_deliveries GROUP BY carrier_id);

-- Customers in percentiles by weight shipped. The largest get a discount.
CREATE VIEW customer_tiers AS
SELECT customer_id, ntile(100) OVER (ORDER BY weight_kg DESC, customer_id) AS percentile
FROM (SELECT customer_id, sum(weight_kg) AS weight_kg FROM all_deliveries GROUP BY customer_id);

-- Depots ranked by damage claimed.
CREATE TABLE depot_scorecard AS
SELECT depot_id, claims, claimed, rank() OVER (ORDER BY claimed DESC) AS damage_rank
FROM (SELECT depot_id, count(*) AS claims, CAST(sum(amount) AS DECIMAL(18, 2)) AS claimed
      FROM claims GROUP BY depot_id);

-- The index is on what is billed, so a delivery without a rate or a carrier stays unclaimed.
CREATE TEMP TABLE freight AS
SELECT d.customer_id, d.carrier_id, d.shipment_id, d.leg, d.event_time, 'FREIGHT' AS kind,
       CAST(round((r.base_fee + r.per_kg * d.weight_kg)
                  * CASE WHEN t.percentile = 1 THEN 0.90
                         WHEN t.percentile <= 10 THEN 0.95 ELSE 1.00 END
                  * CASE WHEN k.punctuality_rank <= 100 THEN 1.02 ELSE 1.00 END, 2)
            AS DECIMAL(12, 2)) AS amount
FROM deliveries d
JOIN rates r ON r.service = d.service AND r.origin_zone = d.origin_zone AND r.dest_zone = d.dest_zone
JOIN customer_tiers t ON t.customer_id = d.customer_id
JOIN carrier_ranks k ON k.carrier_id = d.carrier_id;
CREATE UNIQUE INDEX billed_freight ON freight (shipment_id);

CREATE TEMP TABLE surcharges AS
SELECT customer_id, carrier_id, shipment_id, leg, event_time, 'SURCHARGE' AS kind,
       CAST(amount AS DECIMAL(12, 2)) AS amount
FROM billable WHERE event_type = 'SURCHARGE';
CREATE UNIQUE INDEX billed_surcharges ON surcharges (shipment_id, leg);

CREATE VIEW charges AS SELECT * FROM freight UNION ALL SELECT * FROM surcharges;

-- Events that cannot be billed for want of a customer, a rate or a carrier, with the reason.
CREATE TABLE suspense AS
SELECT shipment_id, event_type, leg, customer_id,
       CASE WHEN on_hold THEN 'ON_HOLD' ELSE 'UNKNOWN_CUSTOMER' END AS reason
FROM unbilled
WHERE on_hold OR on_hold IS NULL
UNION ALL
SELECT d.shipment_id, d.event_type, d.leg, d.customer_id,
       CASE WHEN r.base_fee IS NULL THEN 'NO_RATE' ELSE 'NO_CARRIER' END
FROM deliveries d
LEFT JOIN rates r
  ON r.service = d.service AND r.origin_zone = d.origin_zone AND r.dest_zone = d.dest_zone
WHERE r.base_fee IS NULL OR d.carrier_id IS NULL;

-- Each of the 40 legal entities numbers its invoices without a gap.
CREATE TABLE invoices AS
SELECT c.entity,
       next_number('INV-' || c.entity,
                   row_number() OVER (PARTITION BY c.entity ORDER BY c.customer_id)) AS invoice_no,
       c.customer_id, c.name, s.line_count, s.net,
       CAST(round(s.net * c.vat_rate, 2) AS DECIMAL(18, 2)) AS vat
FROM (SELECT customer_id, count(*) AS line_count, CAST(sum(amount) AS DECIMAL(18, 2)) AS net
      FROM charges GROUP BY customer_id) s
JOIN customers c ON c.customer_id = s.customer_id;

-- Lines are numbered within their invoice. The largest customer has 4% to 9% of them.
CREATE TABLE invoice_lines AS
SELECT i.entity, i.invoice_no,
       row_number() OVER (PARTITION BY h.customer_id
                          ORDER BY h.event_time, h.shipment_id, h.kind, h.leg) AS line_no,
       h.shipment_id, h.kind, h.event_time, h.amount
FROM charges h JOIN invoices i ON i.customer_id = h.customer_id;

-- Credit notes have their own series in each entity.
CREATE TABLE credit_notes AS
SELECT c.entity,
       next_number('CRN-' || c.entity,
                   row_number() OVER (PARTITION BY c.entity ORDER BY c.customer_id)) AS credit_note_no,
       c.customer_id, s.claims, s.amount
FROM (SELECT customer_id, count(*) AS claims, CAST(sum(amount) AS DECIMAL(18, 2)) AS amount
      FROM claims GROUP BY customer_id) s
JOIN customers c ON c.customer_id = s.customer_id;

-- Carriers are paid a share of the freight, by statements in one series.
CREATE TABLE carrier_statements AS
SELECT next_number('STM', row_number() OVER (ORDER BY k.volume_rank, k.carrier_id)) AS statement_no,
       k.carrier_id, k.shipments, k.punctuality_rank, k.volume_rank,
       CAST(round(s.freight * CASE WHEN k.punctuality_rank <= 100 THEN 0.72 ELSE 0.70 END, 2)
            AS DECIMAL(18, 2)) AS payout
FROM (SELECT carrier_id, CAST(sum(amount) AS DECIMAL(18, 2)) AS freight
      FROM charges WHERE kind = 'FREIGHT' GROUP BY carrier_id) s
JOIN carrier_ranks k ON k.carrier_id = s.carrier_id;

-- Every document gets one entry in the general journal.
CREATE TABLE journal AS
SELECT next_number('JRN', row_number() OVER (ORDER BY series, document_no)) AS entry_no,
       series, document_no, amount
FROM (SELECT 'INV-' || entity AS series, invoice_no AS document_no,
             CAST(net + vat AS DECIMAL(18, 2)) AS amount FROM invoices
      UNION ALL
      SELECT 'CRN-' || entity, credit_note_no, -amount FROM credit_notes
      UNION ALL
      SELECT 'STM', statement_no, -payout FROM carrier_statements);
