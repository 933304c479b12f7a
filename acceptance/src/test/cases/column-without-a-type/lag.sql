CREATE TABLE t AS SELECT lag(promo, 1, '0040') OVER (ORDER BY id) AS code FROM 'a.parquet';
