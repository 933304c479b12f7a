CREATE TABLE t AS SELECT count(*) AS n FROM read_csv('a.csv', store_rejects = true);
