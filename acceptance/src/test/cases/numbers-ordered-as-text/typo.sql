CREATE TABLE t AS SELECT arg_max(id, kg) AS heaviest FROM read_csv('b.csv');
