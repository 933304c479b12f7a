-- A shard's files of a published run are loaded into these.
CREATE SCHEMA run;

CREATE TABLE run.depot_scorecard (depot_id INT, claims BIGINT, claimed DECIMAL(18, 2), damage_rank BIGINT);

CREATE TABLE run.suspense (shipment_id BIGINT, event_type VARCHAR, leg INT, customer_id BIGINT, reason VARCHAR);

CREATE TABLE run.invoices (entity VARCHAR, invoice_no BIGINT, customer_id BIGINT, name VARCHAR,
                           line_count BIGINT, net DECIMAL(18, 2), vat DECIMAL(18, 2));

CREATE TABLE run.invoice_lines (entity VARCHAR, invoice_no BIGINT, line_no BIGINT, shipment_id BIGINT,
                                kind VARCHAR, event_time TIMESTAMP, amount DECIMAL(12, 2));

CREATE TABLE run.credit_notes (entity VARCHAR, credit_note_no BIGINT, customer_id BIGINT, claims BIGINT,
                               amount DECIMAL(18, 2));

CREATE TABLE run.carrier_statements (statement_no BIGINT, carrier_id INT, shipments BIGINT, punctuality_rank BIGINT,
                                     volume_rank BIGINT, payout DECIMAL(18, 2));

CREATE TABLE run.journal (entry_no BIGINT, series VARCHAR, document_no BIGINT, amount DECIMAL(18, 2));

-- The numbers that the run says it drew. Empty for tables that come without such a record.
CREATE TABLE drawn (series VARCHAR, first BIGINT, last BIGINT);
