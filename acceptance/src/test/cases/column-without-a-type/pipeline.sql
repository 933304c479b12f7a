CREATE VIEW v AS SELECT id, promo AS code, leg, tags FROM 'a.parquet';
CREATE TABLE beside AS
SELECT id, coalesce(code, id > 3) AS flag, coalesce(code, '0040') AS code, coalesce(code, DATE '2027-01-04') AS day,
       coalesce(code, 0) + id AS number, coalesce(code, 1.5) AS fraction, coalesce(upper(code), 'x') AS text,
       coalesce(leg.note, '0040') AS field, leg.kg, coalesce(tags[1], '0040') AS element
FROM v;
CREATE TABLE counted AS SELECT count(code) AS n, coalesce(max(code)::VARCHAR, '0040') AS most, coalesce(sum(code), 0)::BIGINT AS total FROM v;
CREATE TABLE united AS SELECT code FROM v UNION ALL SELECT '0040';
CREATE TABLE numbers AS SELECT max(code) AS most FROM (SELECT code FROM v UNION ALL SELECT 9 UNION ALL SELECT 10);
CREATE TABLE filtered AS SELECT id FROM 'a.parquet' WHERE promo = 'X10' OR coalesce(promo, '0040') = '0040' AND id = 3;
CREATE TABLE whole AS SELECT id, coalesce(promo, '0040') AS code, coalesce(leg.note, '0040') AS field FROM 'a.parquet' LIMIT 100 PERCENT;
CREATE TABLE whole_view AS SELECT id, coalesce(code, '0040') AS code FROM v LIMIT 100 PERCENT;
