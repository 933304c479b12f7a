CREATE TABLE t AS SELECT max(day) AS last FROM read_csv('c.csv');
CREATE TEMP TABLE night AS SELECT 1 AS n;
CREATE UNIQUE INDEX nights ON night (n);
