CREATE TABLE t AS SELECT sum(kg) AS kg FROM read_csv('twice/a.csv');
