CREATE TABLE t AS WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2) SELECT max(TRY_CAST(amount AS DOUBLE)) AS m FROM read_csv('a.csv', types = {amount: 'VARCHAR'}), r;
