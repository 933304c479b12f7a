-- A join of two large tables, both with their texts.
CREATE TABLE o AS SELECT a.id, a.line, a.remarks, b.mail AS next_mail, b.remarks AS next_remarks
FROM 'parcels/*.parquet' a JOIN (SELECT line - 1000 AS line, mail, remarks FROM 'parcels/*.parquet') b USING (line);
