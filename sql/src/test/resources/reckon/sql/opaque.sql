-- One query or pipeline a line, over the tables of SampleTables. Each has a statement that runs whole on one worker.
WITH RECURSIVE c(n) AS (SELECT x FROM r UNION SELECT n + 3 FROM c WHERE n < 9) SELECT n, getvariable('odd'), current_date > DATE '2020-01-01' FROM c -- done
SELECT id, z FROM l ASOF LEFT JOIN (SELECT DISTINCT ON (y) * FROM read_parquet('r.parquet') ORDER BY y, z) ON b >= y AND id + y <> 7
SELECT count(*) FROM l WHERE s COLLATE NOCASE = 'ant'
SELECT lower(s::VARCHAR), n FROM (SELECT 'x' || count(*) AS s, count(*) AS n FROM l GROUP BY l.s COLLATE NOCASE)
SELECT id, (CASE WHEN a > 2 THEN 'high' ELSE 'low' END)::ENUM('low', 'high') > 'low'::ENUM('low', 'high') FROM l
SELECT id, bit_count(a::BIT), union_tag(union_value(k := a))::VARCHAR FROM l
SELECT id FROM l ORDER BY id LIMIT 10%
SELECT id FROM l ORDER BY id LIMIT (SELECT max(x) FROM r)
SELECT count(*) FROM (FROM l USING SAMPLE 5)
SELECT id, key, value FROM l, json_each(to_json(st)) j(key, value, kind, atom, element)
CREATE VIEW v AS SELECT s FROM l ORDER BY t, id; CREATE TEMP TABLE w AS FROM v LIMIT 50%; CREATE TABLE t AS SELECT list(s) FROM w
SELECT id, (SELECT max(v) FROM (VALUES (a), (b)) q(v)) FROM l
PIVOT (SELECT a, id, d FROM l) ON id IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21) USING max(d) GROUP BY a
FROM unnest((SELECT list(x) FROM r))
SELECT id, z FROM l JOIN r ON a = x AND random() + y < 100 + b
