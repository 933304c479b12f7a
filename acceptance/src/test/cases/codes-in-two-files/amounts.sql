CREATE TABLE t AS SELECT sum(code) AS total, max(code) AS most FROM read_csv('*.csv') WHERE code <> 0 GROUP BY kg;
