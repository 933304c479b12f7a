CREATE TABLE t AS SELECT max(depot) FROM read_csv('e');
