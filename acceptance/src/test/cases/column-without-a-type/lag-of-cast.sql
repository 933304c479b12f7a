CREATE TABLE t AS
SELECT lag(promo::VARCHAR, 1, '0040') OVER (ORDER BY id) AS code, lag(promo::INTEGER, 1, 0) OVER (ORDER BY id) AS n FROM 'a.parquet';
