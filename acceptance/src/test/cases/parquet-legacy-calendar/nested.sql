CREATE TABLE t AS SELECT days FROM 'int96.parquet';
