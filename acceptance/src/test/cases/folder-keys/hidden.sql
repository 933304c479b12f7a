CREATE TABLE t AS FROM read_csv('days');
