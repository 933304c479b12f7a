CREATE TABLE t AS SELECT sum(s.kg) FROM 'case/*.parquet';
