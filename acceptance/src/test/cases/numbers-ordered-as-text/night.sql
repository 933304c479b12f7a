CREATE TABLE t AS FROM read_csv('d.csv') WHERE day = getvariable('day');
CREATE TEMP TABLE night AS SELECT 1 AS n;
CREATE UNIQUE INDEX nights ON night (n);
