CREATE TABLE t AS FROM read_csv('two/*.csv') ORDER BY amount DESC LIMIT 1;
