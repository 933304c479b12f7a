-- On every shard: the facts of its part of the run, with every series moved back to start at 1.
CREATE MACRO earlier(name) AS coalesce((SELECT d.first - 1 FROM drawn d WHERE d.series = name), 0);

CREATE VIEW invoices AS SELECT * REPLACE (invoice_no - earlier('INV-' || entity) AS invoice_no) FROM run.invoices;

CREATE VIEW invoice_lines AS
SELECT l.* REPLACE (invoice_no - coalesce(d.first - 1, 0) AS invoice_no)
FROM run.invoice_lines l LEFT JOIN drawn d ON d.series = 'INV-' || l.entity;

CREATE VIEW credit_notes AS
SELECT * REPLACE (credit_note_no - earlier('CRN-' || entity) AS credit_note_no) FROM run.credit_notes;

CREATE VIEW carrier_statements AS
SELECT * REPLACE (statement_no - earlier('STM') AS statement_no) FROM run.carrier_statements;

CREATE VIEW journal AS
SELECT * REPLACE (entry_no - earlier('JRN') AS entry_no, document_no - earlier(j.series) AS document_no)
FROM run.journal j;

CREATE VIEW unnumbered_lines AS SELECT * EXCLUDE (line_no) FROM invoice_lines;

-- Each line is compared with the one before it. Where that is on another shard, the leader compares the two.
CREATE TABLE odd_lines AS
SELECT entity, invoice_no, line_no, event_time, shipment_id, kind,
       line_no > 1 AND lag(line_no) OVER invoice IS DISTINCT FROM line_no - 1 AS opens,
       lead(line_no) OVER invoice IS DISTINCT FROM line_no + 1 AS closes,
       lag((event_time, shipment_id, kind)) OVER invoice > (event_time, shipment_id, kind) AS out_of_order
FROM run.invoice_lines
WINDOW invoice AS (PARTITION BY invoice_no, entity ORDER BY line_no)
QUALIFY opens OR closes OR out_of_order;

CREATE VIEW seams_out AS SELECT * EXCLUDE (out_of_order) FROM odd_lines WHERE opens OR closes;

INSERT INTO facts
FROM table_facts('depot_scorecard', 'run.depot_scorecard')
UNION ALL FROM table_facts('suspense', 'run.suspense')
UNION ALL FROM table_facts('invoices', 'invoices')
UNION ALL FROM table_facts('invoice_lines', 'unnumbered_lines')
UNION ALL FROM table_facts('credit_notes', 'credit_notes')
UNION ALL FROM table_facts('carrier_statements', 'carrier_statements')
UNION ALL FROM table_facts('journal', 'journal');

INSERT INTO facts
SELECT 'invoice_lines', 'checksum of line numbers', coalesce(sum(link((entity, invoice_no), line_no - 1, line_no)), 0)
FROM invoice_lines
UNION ALL SELECT 'invoice_lines', 'lines out of order', count(*) FROM odd_lines WHERE out_of_order
UNION ALL SELECT 'credit_notes', 'claims', coalesce(sum(claims), 0) FROM credit_notes;

CREATE VIEW facts_found_out AS FROM facts;

CREATE VIEW series_parts_out AS
SELECT series, count(*) AS numbers, sum(link(series, number - 1, number))::DECIMAL(38, 0) AS chain
FROM (SELECT 'INV-' || entity AS series, invoice_no AS number FROM invoices
      UNION ALL SELECT 'CRN-' || entity, credit_note_no FROM credit_notes
      UNION ALL SELECT 'STM', statement_no FROM carrier_statements
      UNION ALL SELECT 'JRN', entry_no FROM journal)
GROUP BY series;
