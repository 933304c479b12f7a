CREATE TABLE t AS
SELECT max(TRY_CAST(amount AS INT)) AS most, count(DISTINCT amount) AS kinds, min(zip) AS zip,
       (SELECT max(amount) FROM read_csv('a.csv', types = {amount: 'VARCHAR'})) AS last
FROM read_csv('a.csv', types = {amount: 'VARCHAR', price: 'VARCHAR'}) WHERE amount IN ('9', '10', 'n/a') AND price <> '0,00';
