CREATE TABLE t AS SELECT sum(s.a) FROM 'units/*.parquet';
