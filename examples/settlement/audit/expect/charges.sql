-- On each reducer: the invoice lines, but for their numbers, which the check judges by their order.
CREATE TABLE charges AS
SELECT customer_id, carrier_id, entity, invoice_no, shipment_id, 'FREIGHT' AS kind, event_time,
       CAST(round((base_fee + per_kg * weight_kg)
                  * CASE WHEN percentile = 1 THEN 0.90 WHEN percentile <= 10 THEN 0.95 ELSE 1.00 END
                  * CASE WHEN punctuality_rank <= 100 THEN 1.02 ELSE 1.00 END, 2)
            AS DECIMAL(12, 2)) AS amount
FROM deliveries JOIN terms USING (customer_id) JOIN carrier_ranks USING (carrier_id)
WHERE rated
UNION ALL
SELECT customer_id, carrier_id, entity, invoice_no, shipment_id, 'SURCHARGE', event_time,
       CAST(amount AS DECIMAL(12, 2))
FROM surcharges JOIN terms USING (customer_id);

CREATE VIEW unnumbered_lines AS SELECT entity, invoice_no, shipment_id, kind, event_time, amount FROM charges;

INSERT INTO facts FROM table_facts('invoice_lines', 'unnumbered_lines');

CREATE VIEW line_facts_out AS FROM facts;

CREATE VIEW freight_parts_out AS
SELECT carrier_id, sum(amount) AS freight FROM charges WHERE kind = 'FREIGHT' GROUP BY carrier_id;

CREATE VIEW total_parts_out AS
SELECT customer_id, count(*) FILTER (is_line) AS line_count, (sum(amount) FILTER (is_line))::DECIMAL(18, 2) AS net,
       count(*) FILTER (NOT is_line) AS claims, (sum(amount) FILTER (NOT is_line))::DECIMAL(18, 2) AS claimed
FROM (SELECT customer_id, amount, true AS is_line FROM charges
      UNION ALL
      SELECT customer_id, amount, false FROM claims)
GROUP BY customer_id;
