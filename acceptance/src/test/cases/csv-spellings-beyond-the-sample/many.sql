CREATE TABLE t AS SELECT count(DISTINCT wide) AS prices FROM '*.csv.gz';
