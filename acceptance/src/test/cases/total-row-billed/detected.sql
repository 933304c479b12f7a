CREATE TABLE t AS SELECT sum(amount) AS total FROM read_csv('*.csv');
