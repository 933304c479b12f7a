CREATE TABLE t AS SELECT max(m) AS last FROM read_csv('keys/*/*.csv');
