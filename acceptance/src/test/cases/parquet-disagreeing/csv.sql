CREATE TABLE t AS SELECT sum(kg - kg_1) AS kg FROM read_csv('*.csv');
