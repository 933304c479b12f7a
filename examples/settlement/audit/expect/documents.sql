-- On the leader: steps [9], [10] and [12] to [14], and the facts of the whole night.
CREATE VIEW depot_scorecard AS
SELECT depot_id, claims, claimed, rank() OVER (ORDER BY claimed DESC) AS damage_rank
FROM (SELECT depot_id, sum(claims)::BIGINT AS claims, CAST(sum(claimed) AS DECIMAL(18, 2)) AS claimed
      FROM depot_parts GROUP BY depot_id);

CREATE TABLE invoices AS
SELECT entity, row_number() OVER (PARTITION BY entity ORDER BY customer_id) AS invoice_no,
       customer_id, name, line_count, net, CAST(round(net * vat_rate, 2) AS DECIMAL(18, 2)) AS vat
FROM totals JOIN customers USING (customer_id) WHERE line_count > 0;

CREATE TABLE credit_notes AS
SELECT entity, row_number() OVER (PARTITION BY entity ORDER BY customer_id) AS credit_note_no,
       customer_id, claims, claimed AS amount
FROM totals JOIN customers USING (customer_id) WHERE claims > 0;

CREATE VIEW carrier_statements AS
SELECT row_number() OVER (ORDER BY volume_rank, carrier_id) AS statement_no,
       carrier_id, shipments, punctuality_rank, volume_rank,
       CAST(round(freight * CASE WHEN punctuality_rank <= 100 THEN 0.72 ELSE 0.70 END, 2)
            AS DECIMAL(18, 2)) AS payout
FROM (SELECT carrier_id, CAST(sum(freight) AS DECIMAL(18, 2)) AS freight FROM freight_parts GROUP BY carrier_id)
JOIN carrier_ranks_out USING (carrier_id);

CREATE VIEW journal AS
SELECT row_number() OVER (ORDER BY series, document_no) AS entry_no, series, document_no, amount
FROM (SELECT 'INV-' || entity AS series, invoice_no AS document_no,
             CAST(net + vat AS DECIMAL(18, 2)) AS amount FROM invoices
      UNION ALL
      SELECT 'CRN-' || entity, credit_note_no, -amount FROM credit_notes
      UNION ALL
      SELECT 'STM', statement_no, -payout FROM carrier_statements);

CREATE TABLE expected_out AS
SELECT subject, measure, sum(value) AS value
FROM (FROM line_facts
      UNION ALL FROM table_facts('depot_scorecard', 'depot_scorecard')
      UNION ALL FROM table_facts('invoices', 'invoices')
      UNION ALL FROM table_facts('credit_notes', 'credit_notes')
      UNION ALL FROM table_facts('carrier_statements', 'carrier_statements')
      UNION ALL FROM table_facts('journal', 'journal')
      UNION ALL SELECT 'invoice_lines', 'checksum of line numbers',
                       coalesce(sum(link((entity, invoice_no), 0, line_count)), 0)::DECIMAL(38, 0) FROM invoices
      UNION ALL SELECT 'invoice_lines', 'lines out of order', 0)
GROUP BY subject, measure;
