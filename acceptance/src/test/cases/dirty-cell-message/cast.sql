CREATE TABLE t AS SELECT sum(CAST(amount AS DECIMAL(12,2))) AS total FROM read_csv('*.csv');
