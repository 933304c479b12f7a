-- The settlement's output as it would be had the same night been settled `earlier_runs` times before.
CREATE VIEW shifts AS
SELECT series, count(*) * CAST(getvariable('earlier_runs') AS BIGINT) AS shift
FROM (SELECT series FROM read_parquet('journal/*.parquet')
      UNION ALL SELECT 'JRN' FROM read_parquet('journal/*.parquet'))
GROUP BY series;

CREATE TABLE depot_scorecard AS FROM read_parquet('depot_scorecard/*.parquet');

CREATE TABLE suspense AS FROM read_parquet('suspense/*.parquet');

CREATE TABLE invoices AS
SELECT t.* REPLACE (invoice_no + shift AS invoice_no)
FROM read_parquet('invoices/*.parquet') t JOIN shifts ON series = 'INV-' || entity;

CREATE TABLE invoice_lines AS
SELECT t.* REPLACE (invoice_no + shift AS invoice_no)
FROM read_parquet('invoice_lines/*.parquet') t JOIN shifts ON series = 'INV-' || entity;

CREATE TABLE credit_notes AS
SELECT t.* REPLACE (credit_note_no + shift AS credit_note_no)
FROM read_parquet('credit_notes/*.parquet') t JOIN shifts ON series = 'CRN-' || entity;

CREATE TABLE carrier_statements AS
SELECT t.* REPLACE (statement_no + shift AS statement_no)
FROM read_parquet('carrier_statements/*.parquet') t JOIN shifts ON series = 'STM';

CREATE TABLE journal AS
SELECT t.* REPLACE (entry_no + entries.shift AS entry_no, document_no + documents.shift AS document_no)
FROM read_parquet('journal/*.parquet') t
JOIN shifts documents ON documents.series = t.series
JOIN shifts entries ON entries.series = 'JRN';
