CREATE TABLE t AS SELECT max(COLUMNS(getvariable('column'))) FROM read_csv('d.csv');
CREATE TEMP TABLE night AS SELECT 1 AS n;
CREATE UNIQUE INDEX nights ON night (n);
