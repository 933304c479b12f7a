CREATE TABLE t AS SELECT "at", "at"::DATE AS day, legs[1] AS leg FROM 'a.parquet';
