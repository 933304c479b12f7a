CREATE TABLE t AS SELECT code, sum(kg) AS kg FROM read_csv('*.csv') GROUP BY code;
CREATE TEMP TABLE night AS SELECT 1 AS n;
CREATE UNIQUE INDEX nights ON night (n);
