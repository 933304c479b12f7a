-- A pipeline over made-up rows that meets the common paths of binding, planning and running.
CREATE VIEW newest AS
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY id, kind ORDER BY seen DESC, label) AS version
               FROM read_parquet('rows-*.parquet'))
WHERE version = 1;

CREATE VIEW groups AS
SELECT team, count(*) AS members, count(CASE WHEN amount > 5 THEN 1 END) AS large, sum(amount) AS total
FROM newest WHERE kind IN ('k1', 'k2') AND CAST(seen AS DATE) >= CAST(getvariable('since') AS DATE)
GROUP BY team;

CREATE TABLE ranked AS
SELECT *, next_number('T' || team % 2, row_number() OVER (PARTITION BY team % 2 ORDER BY team)) AS number,
       rank() OVER (ORDER BY large / members DESC) AS place, ntile(4) OVER (ORDER BY total, team) AS quartile
FROM groups;

CREATE TABLE details AS
SELECT r.number, n.label, row_number() OVER (PARTITION BY n.team ORDER BY n.seen, n.id) AS position,
       CAST(round(n.amount * CASE WHEN r.quartile = 1 THEN 0.5 ELSE 1.5 END, 2) AS DECIMAL(12, 2)) AS amount
FROM newest n JOIN ranked r ON r.team = n.team WHERE n.kind = 'k1'
UNION ALL
SELECT NULL, 'none', n.id, -n.amount
FROM newest n LEFT JOIN groups g ON g.team = n.team WHERE n.kind = 'k2' AND (g.total IS NULL OR NOT g.large > 0);
