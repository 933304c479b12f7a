-- It reads every order, and numbers as many as it is told to.
CREATE TABLE receipts AS
SELECT 'REC' AS series, next_number('REC', row_number() OVER (ORDER BY note, id)) AS no, getvariable('night') AS night, id
FROM (SELECT id, note FROM read_parquet('orders/*.parquet') ORDER BY note, id LIMIT CAST(getvariable('rows') AS INTEGER));

CREATE TABLE copies AS
SELECT r.no, o.id, row_number() OVER (ORDER BY o.note, o.id) AS place
FROM read_parquet('orders/*.parquet') o LEFT JOIN receipts r ON r.id = o.id % 1000;

CREATE TEMP TABLE tonight AS SELECT getvariable('night') AS night;
CREATE UNIQUE INDEX receipted_nights ON tonight (night);
