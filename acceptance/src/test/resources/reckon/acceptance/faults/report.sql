-- It draws no numbers, so it runs beside other runs.
CREATE TABLE running AS
SELECT id, CAST(sum(cents) OVER (ORDER BY note, id) AS BIGINT) AS so_far FROM read_parquet('orders/*.parquet');

CREATE TABLE corrections AS
SELECT getvariable('night') AS night, a.customer, count(*) AS corrected, min(b.note) AS first_note
FROM read_parquet('orders/*.parquet') a
JOIN read_parquet('orders/*.parquet') b ON a.order_id = b.order_id AND a.revision < b.revision
GROUP BY ALL;
