CREATE TABLE t AS FROM read_parquet('ev');
