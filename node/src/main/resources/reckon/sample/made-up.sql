-- A pipeline over made-up-input.sql with what batch jobs are commonly made of. Its results mean nothing.
CREATE VIEW owners AS
SELECT * FROM read_parquet('owners.parquet')
QUALIFY row_number() OVER (PARTITION BY owner ORDER BY seen DESC, flag, share) = 1;

CREATE VIEW cells AS
SELECT * FROM read_parquet('cells.parquet') WHERE since <= DATE '2020-01-01'
QUALIFY row_number() OVER (PARTITION BY colour, x, y ORDER BY since DESC, low, step) = 1;

CREATE VIEW items AS
SELECT i.*, o.flag
FROM (SELECT * FROM read_parquet('items*.parquet')
      QUALIFY row_number() OVER (PARTITION BY id, kind, part ORDER BY edition DESC, seen DESC, code) = 1) i
LEFT JOIN owners o USING (owner)
WHERE kind IN ('kind 1', 'kind 3', 'kind 8') AND state = 'usual' AND moment::DATE = DATE '2020-01-01';

CREATE VIEW latest AS
SELECT * FROM items WHERE kind = 'kind 1' AND NOT flag
QUALIFY row_number() OVER (PARTITION BY id ORDER BY part DESC, moment) = 1;

CREATE TABLE odd AS
SELECT id, kind, part, owner, CASE WHEN flag THEN 'flagged' ELSE 'no owner' END AS why
FROM items WHERE flag OR flag IS NULL
UNION ALL
SELECT id, kind, part, owner, 'no cell' FROM latest LEFT JOIN cells USING (colour, x, y) WHERE low IS NULL;

CREATE TABLE teams AS
SELECT *, rank() OVER (ORDER BY early / members DESC) AS place, dense_rank() OVER (ORDER BY size DESC) AS class
FROM (SELECT team, count(*) AS members, count(CASE WHEN moment <= due THEN 1 END) AS early, sum(size) AS size,
             min(moment) AS earliest, max(extra) AS most
      FROM latest GROUP BY team);

CREATE VIEW bands AS
SELECT owner, ntile(10) OVER (ORDER BY size DESC, owner) AS band
FROM (SELECT owner, sum(size) AS size FROM latest GROUP BY owner);

CREATE VIEW scores AS
SELECT owner, team, id, part, moment, 'computed' AS origin,
       round((low + step * l.size) * CASE WHEN band = 1 THEN 0.5 WHEN band <= 4 THEN 0.75 ELSE 1.25 END
             * CASE WHEN place <= 20 THEN 1.5 ELSE 1.0 END, 2)::DECIMAL(12, 2) AS score
FROM latest l JOIN cells USING (colour, x, y) JOIN bands USING (owner) JOIN teams USING (team)
UNION ALL
SELECT owner, team, id, part, moment, 'given', extra::DECIMAL(12, 2) FROM items WHERE kind = 'kind 3' AND NOT flag;

CREATE TABLE totals AS
SELECT next_number('A' || region, row_number() OVER (PARTITION BY region ORDER BY owner)) AS number,
       region, owner, name, entries, total, round(total * share, 2)::DECIMAL(18, 2) AS portion
FROM (SELECT owner, count(*) AS entries, sum(score)::DECIMAL(18, 2) AS total FROM scores GROUP BY owner)
JOIN owners USING (owner);

CREATE TABLE details AS
SELECT region, number, row_number() OVER (PARTITION BY owner ORDER BY moment, id, origin, part) AS position,
       id, origin, moment, score
FROM scores JOIN totals USING (owner);

CREATE TABLE everything AS
SELECT next_number('B', row_number() OVER (ORDER BY label, number)) AS entry, *
FROM (SELECT 'A' || region AS label, number, (total + portion)::DECIMAL(18, 2) AS total FROM totals
      UNION ALL
      SELECT 'team', team, -sum(score)::DECIMAL(18, 2) FROM scores WHERE origin = 'computed' GROUP BY team);
