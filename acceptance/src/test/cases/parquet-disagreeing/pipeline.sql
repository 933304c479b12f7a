CREATE TABLE t AS SELECT sum(took) AS took FROM read_parquet('*.parquet');
