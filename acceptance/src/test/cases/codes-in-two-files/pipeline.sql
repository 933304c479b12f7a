CREATE TABLE t AS SELECT code, sum(kg) AS kg FROM read_csv('*.csv') GROUP BY code;
