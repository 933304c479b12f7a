CREATE TABLE t AS SELECT max(day) AS last FROM read_csv('c.csv');
