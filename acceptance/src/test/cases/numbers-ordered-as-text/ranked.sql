CREATE VIEW v AS SELECT id, nullif(price, '') AS cost FROM read_csv('a.csv') UNION ALL SELECT 'S4', '2';
CREATE TABLE t AS SELECT id, rank() OVER (ORDER BY cost) AS place FROM v;
