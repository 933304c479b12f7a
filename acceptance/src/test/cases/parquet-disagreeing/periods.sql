CREATE TABLE t AS SELECT max(period) AS last FROM read_parquet('*.parquet');
