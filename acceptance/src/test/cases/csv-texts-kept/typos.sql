CREATE TABLE t AS SELECT max(kg) AS most, count(*) AS n FROM read_csv('typos.csv', store_rejects = true);
