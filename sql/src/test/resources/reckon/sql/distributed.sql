-- One query or pipeline a line, over the tables of SampleTables.

-- Sources and statements
SELECT count(*) FROM l
SELECT 1 AS one FROM l, r
SELECT r.x FROM 'r.parquet'
SELECT q.p, 'name.tsv' AS name FROM l, 'r.csv' q(p) WHERE a = p
FROM read_csv('r.csv', header = true, delim := ',', columns = {'x': 'BIGINT', 'y': 'DECIMAL(4,1)', 'z': 'VARCHAR'})
FROM read_csv_auto(['r.csv', 'r.csv'], all_varchar => true)
SELECT a, a, a + 1, NULL AS nothing, b AS a, getvariable('day'), getvariable('odd') AS odd FROM l
SELECT * EXCLUDE (li) REPLACE (a + 1 AS a), COLUMNS('^[ab]$') + 1 FROM l
CREATE VIEW v(p, "q r") AS SELECT a, b, s FROM l; CREATE TABLE one(k) AS FROM V; CREATE TABLE two AS SELECT sum(k) FROM main.one
CREATE TABLE t AS SELECT a FROM l; CREATE TABLE u AS FROM t; CREATE OR REPLACE TABLE t AS SELECT a + 1 AS a FROM t
CREATE TEMP TABLE v AS SELECT NULL AS n, [] AS e FROM r; CREATE TABLE t AS SELECT coalesce(n, 'a'), n + 1, list_concat(e, ['x']) FROM v UNION ALL SELECT 'b', 2, ['y']
CREATE MACRO twice(v, extra := 1) AS v * 2 + extra; CREATE MACRO big(n) AS TABLE FROM read_parquet('r.parquet') WHERE x > n; CREATE TABLE t AS SELECT twice(x), twice(y, extra := 5) FROM big(1)
SELECT next_number('A' || coalesce(a, 0), row_number() OVER (PARTITION BY a ORDER BY id)) AS n, 'no ' || n, id FROM l

-- Constants, types and scalar functions
SELECT 1.5e0, 'nan'::DOUBLE, '-inf'::FLOAT, -0.0::DOUBLE, 0.1::FLOAT, 1e308, 0.1e0 + 0.2e0, 123456789012345678901234567890, -12345678901234567890.123, -9223372036854775808, 18446744073709551615::UBIGINT
SELECT DATE '2020-01-31' + INTERVAL 1 MONTH, INTERVAL '-1 day 2 hours', INTERVAL 90 MINUTE, TIME '12:00:01.5', TIMETZ '12:00:00+02', TIMESTAMPTZ '2020-06-01 12:00:00+02', 'infinity'::DATE, DATE '0044-03-15 (BC)'
SELECT 'a\x00\xFF''b'::BLOB, x'41005C', 'a' || chr(0) || 'b', E'tab\t\'q', $$it's$$, '', '550e8400-e29b-41d4-a716-446655440000'::UUID, 'é😀'
SELECT t::TIMESTAMP_S, t::TIMESTAMP_MS, t::TIMESTAMP_NS, t::TIMESTAMPTZ, t::DATE, t::TIME, a::UTINYINT, a::UHUGEINT, f::FLOAT, [a, b]::INTEGER[2] FROM l
SELECT a + b, a - 1, -a, a * d, d / 3, a // 2, a % 4, d % 2, d + 0.001, d * d * d, a ** 2, a & b, a << 2, ~a, abs(f), round(d, 1), round(f), floor(d), ceil(f), trunc(d), round_even(d, 1), sign(d) FROM l
SELECT a BETWEEN 1 AND b, a NOT BETWEEN 1 AND 3, a IN (1, b, NULL), a NOT IN (1, 2), a IS DISTINCT FROM b, (a > 1) IS NOT TRUE, a IS NULL, NOT a > b OR s = '', a IN li, (a, b) < (2, 3), (a, b) IN ((1, 5), (2, 3)) FROM l
SELECT CASE a WHEN 1 THEN 'one' WHEN 2 THEN s END, CASE WHEN s = '12' THEN s::INTEGER WHEN a > 9 THEN 'x'::INTEGER END, coalesce(a, b, 0), nullif(a, 1), ifnull(s, '-'), if(a > 1, d, f), TRY_CAST(s AS INTEGER), TRY(ln(f)), greatest(a, b, d), least(s, 'b') FROM l
SELECT s LIKE 'a%', s NOT ILIKE 'A_T', s LIKE 'a!%' ESCAPE '!', s SIMILAR TO 'a.*', s GLOB '*t', s ^@ 'a', s || a, concat(s, a, NULL), concat_ws('-', s, a), upper(s), length(s), s[2], s[2:], left(s, 1), right(s, 2), substring(s FROM 2 FOR 1), position('n' IN s), trim(BOTH 'a' FROM s), lpad(s, 5, '*'), replace(s, 'a', 'b'), md5(s), hash(s, a), split_part(s, ',', 2), format('{} {:.1f}', s, f), printf('%5d', a) FROM l
SELECT regexp_matches(s, '^a', 'i'), regexp_replace(s, '(a)', '\1\1', 'g'), regexp_extract(s, '(\w),(\w)', 2), regexp_extract(s, '(\w),(\w)', ['p', 'q']), regexp_extract_all(s, '\w'), string_split(s, ',') FROM l
SELECT year(t), extract(dow FROM t), extract(epoch FROM t), date_part(['year', 'day'], t), date_trunc('month', t), date_trunc('week', t::DATE), strftime(t, '%Y/%m'), strptime('2020-' || (id % 9 + 1), '%Y-%m'), try_strptime(s, ['%d', '%Y']), t - INTERVAL (a) DAY, t::DATE - DATE '2027-01-01', t::DATE + a, date_diff('hour', t, TIMESTAMP '2027-02-01'), age(t, TIMESTAMP '2020-01-01'), t AT TIME ZONE 'Asia/Tokyo', time_bucket(INTERVAL 2 DAY, t), make_date(2020, 1, id + 1), last_day(t), epoch_ms(t), dayname(t) FROM l
SELECT st.x, st['y z'], st.*, {'p': a, 'q''"': {'r': li}}, struct_insert(st, w := s), struct_update(st, x := 'a'), (a, s), (a, s)[1], st::STRUCT(x VARCHAR, "y z" VARCHAR), st = {'x': 1, 'y z': 'v1'} FROM l
SELECT li[1], li[-1], li[1:2], li[:2], li[2:], li[1:3:2], len(li), [a, b, NULL], li || [a], list_contains(li, a), list_sort(li, 'DESC'), list_reverse(li), list_sum(li), list_aggregate(li, 'string_agg', '-'), array_to_string(li, '+'), flatten([li, li]), list_zip(li, li), range(a), list_position(li, 3), list_unique(li), [] FROM l
SELECT MAP {'a': a, 'b': b} AS m, m['a'], map_keys(m), map_entries(m), cardinality(m) FROM l
SELECT list_transform(li, lambda v: v + a), list_transform(li, lambda v, i: v * 10 + i), list_filter(li, lambda v: v > b AND s <> ''), [v * 2 FOR v IN li IF v > a], list_transform(li, lambda v: 1) FROM l
SELECT list_transform(li, lambda v, i: list_reduce(li, lambda p, q: p * 2 - q + v + b * i, 0) + a), list_reduce([1, a, b], lambda p, q, i: p * 10 + q * i), list_transform(li, lambda v: {'v': v, 's': s || '''', 'l': [w + v + id FOR w IN li]}) FROM l
CREATE VIEW j AS SELECT id, to_json(st) AS doc FROM l; CREATE TABLE t AS SELECT doc, doc -> 'x', doc ->> '$."y z"', json_object('k', doc), to_json([doc]), json_transform(doc, '{"x": "INTEGER"}'), json_keys(doc), '{"a": 1}'::JSON FROM j
SELECT MAP {1: 'one', 2: NULL}[a], map_contains(MAP {'k': {'n': [1]}}, 'k'), struct_values({'a': 1, 'b': 'x'}), struct_contains((3, 4), a), array_distance([1, 2]::FLOAT[2], [a, b]::FLOAT[2]) FROM l WHERE a + b > 0
SELECT concat('550e8400-e29b-41d4-a716-446655440000'::UUID, ''), uuid_extract_version('f50e8400-e29b-41d4-a716-446655440000'::UUID), isinf('-inf'::FLOAT), abs('inf'::DOUBLE), '"value":NAN', year('infinity'::DATE), year('-infinity'::TIMESTAMP), year(DATE '0044-03-15 (BC)'), minute(TIME '12:34:00'), hour(TIMESTAMP_S '2020-01-01 05:00:00'), millisecond(TIMESTAMP_MS '1960-01-01 05:00:00.125'), nanosecond(TIMESTAMP_NS '2021-08-03 11:59:44.123456789'), epoch_us(TIMESTAMPTZ '2020-01-01 05:00:00.000001+02')
SELECT typeof(a), random() BETWEEN 0 AND 1, uuid() IS NULL, version() <> '' FROM l
SELECT typeof(NULL), typeof(CAST(NULL AS INTEGER)) FROM l

-- Joins
FROM l JOIN r ON a = x
FROM l JOIN r ON x + 1 = a AND y IS NOT DISTINCT FROM b AND z <> s
FROM l LEFT JOIN r ON a = x AND b + y > 3 AND y > 1 AND b > 2
FROM l RIGHT JOIN r ON a < x AND id < 3
FROM l FULL JOIN r ON a = x AND b = y
FROM l FULL JOIN r ON a = x AND b + y = 5
FROM l FULL JOIN r ON a + x = 8
FROM l LEFT JOIN r ON false
FROM l LEFT JOIN r ON a = x OR b = y
FROM l JOIN r ON d BETWEEN x AND y
FROM l JOIN r ON d = x
FROM l SEMI JOIN r ON a = x AND b < y
FROM l ANTI JOIN r ON a = x
FROM l ANTI JOIN r ON a > x + y
FROM l FULL JOIN (SELECT x AS a, z FROM r) USING (a)
FROM (SELECT a AS x, s FROM l) NATURAL JOIN r
SELECT l.id, m.id FROM l, l m, r WHERE l.a = m.b AND m.a = x
FROM l LEFT JOIN (SELECT x, 1 AS one FROM r) ON a = x
FROM l JOIN r ON a = x AND EXISTS (FROM r q WHERE q.y = b + r.y)
SELECT id, z FROM l LEFT JOIN r ON a = x AND y IN (SELECT b FROM l WHERE id < 4)
SELECT id, z FROM l, LATERAL (SELECT z FROM r WHERE x = a AND y > b)
SELECT id, n FROM l, LATERAL (SELECT a + b AS n)
SELECT id, z FROM l LEFT JOIN LATERAL (SELECT z FROM r WHERE x = a ORDER BY z DESC LIMIT 2) ON true
SELECT id, n FROM l, LATERAL (SELECT count(*) AS n FROM r WHERE x < a)
SELECT id, z FROM l JOIN LATERAL (SELECT z, y FROM r WHERE x = a) ON y = b

-- Subqueries
SELECT id FROM l WHERE EXISTS (FROM r WHERE x = a)
SELECT id FROM l WHERE NOT EXISTS (FROM r WHERE x = a)
SELECT id FROM l WHERE EXISTS (FROM r WHERE x = a AND y <> b) AND NOT EXISTS (FROM r WHERE x = b AND y > a)
SELECT id, EXISTS (FROM r WHERE x = a AND y > b), NOT EXISTS (FROM r WHERE x IS NOT DISTINCT FROM a), EXISTS (FROM r WHERE x > a), EXISTS (FROM r WHERE a > 2) FROM l
SELECT id, EXISTS (FROM r), EXISTS (FROM r WHERE false), EXISTS (SELECT max(y) FROM r WHERE x = a), EXISTS (SELECT x FROM r WHERE x = a GROUP BY x HAVING sum(y) > b) FROM l
SELECT id FROM l WHERE b = 1 OR EXISTS (FROM r, r q WHERE r.x = a AND q.y = b AND r.z < q.z)
SELECT id, a IN (SELECT x FROM r), a NOT IN (SELECT x FROM r WHERE x > 0), a IN (SELECT x FROM r WHERE false), 1 IN (SELECT x FROM r), 9 IN (SELECT x FROM r), NULL IN (SELECT x FROM r), a IN (SELECT 1) FROM l
SELECT id FROM l WHERE a NOT IN (SELECT x FROM r)
SELECT id FROM l WHERE a NOT IN (SELECT x FROM r WHERE x IS NOT NULL)
SELECT id FROM l WHERE a IN (SELECT x FROM r) AND d IN (SELECT y FROM r)
SELECT id, b IN (SELECT y FROM r WHERE x = a), b NOT IN (SELECT y FROM r WHERE x < a), b IN (SELECT y + a FROM r), b IN (SELECT max(y) FROM r WHERE x = a) FROM l
SELECT id FROM l WHERE b NOT IN (SELECT y FROM r WHERE x = a)
SELECT id, (a, b) IN (SELECT x, y FROM r), (a, b) NOT IN (SELECT x, y FROM r WHERE x > 0 AND y > 0) FROM l
SELECT id, b > ALL (SELECT y FROM r), b <= ANY (SELECT y FROM r WHERE x = a), b <> ANY (SELECT y FROM r WHERE x = 1), b <> ALL (SELECT y FROM r WHERE x = a), a = ANY (li) FROM l
SELECT id, (SELECT max(x) FROM r), (SELECT x FROM r WHERE z = 'z1'), (SELECT x FROM r WHERE false), (SELECT a + 1) FROM l
SELECT id, (SELECT max(y) FROM r WHERE x = a), (SELECT count(*) FROM r WHERE x = a), (SELECT coalesce(sum(y), -1) + b FROM r WHERE x = a AND y > b) FROM l
SELECT id, (SELECT y FROM r WHERE z = 'z' || id), (SELECT y FROM r WHERE x = a ORDER BY z LIMIT 1 OFFSET 1) FROM l
SELECT id, (SELECT z FROM r WHERE x = a) FROM l WHERE a = 5
SELECT id, ARRAY(SELECT z FROM r WHERE x = a ORDER BY y DESC, z) FROM l
SELECT id FROM l WHERE EXISTS (FROM r WHERE x = a AND NOT EXISTS (FROM r q WHERE q.x = r.y AND q.y = b))
SELECT id, (SELECT sum((SELECT count(*) FROM r q WHERE q.x = r.y AND q.y > b)) FROM r WHERE x = a) FROM l
SELECT id, (SELECT sum(v) FROM (SELECT x AS v FROM r WHERE y = a UNION SELECT b)) FROM l
SELECT id, (SELECT max(n) FROM (SELECT rank() OVER (ORDER BY y) AS n FROM r WHERE x <= a)) FROM l
SELECT id, (SELECT sum(v) FROM unnest(li) u(v)), EXISTS (FROM unnest(li) u(v) WHERE v = a) FROM l
SELECT a, sum(b), (SELECT count(*) FROM r WHERE x = a) FROM l GROUP BY a HAVING sum(b) > (SELECT avg(y) FROM r)
SELECT count(*) FROM l WHERE EXISTS (FROM r WHERE x = 1)
SELECT count(*) FROM l, r WHERE EXISTS (FROM r q WHERE q.x = r.y)

-- CTEs and set operations
WITH c AS (SELECT a, count(*) AS n FROM l GROUP BY a), unread AS (SELECT error('no')) FROM c, c e WHERE c.n < e.n OR c.a = e.a
WITH c(p) AS MATERIALIZED (SELECT a FROM l), e AS NOT MATERIALIZED (FROM c WHERE p > 1) FROM e UNION ALL FROM e UNION ALL (WITH c AS (SELECT 9) FROM c)
WITH l AS (SELECT x FROM r) SELECT x, (WITH c AS (FROM r WHERE r.x = l.x) SELECT count(*) FROM c, c e) FROM l
SELECT a, a FROM l UNION SELECT x, y FROM r UNION ALL SELECT 1.5, NULL
SELECT a, s FROM l UNION ALL BY NAME SELECT z AS s, y FROM r
SELECT a FROM l INTERSECT SELECT x FROM r
SELECT a, b % 2 FROM l INTERSECT ALL SELECT x, y % 2 FROM r
SELECT a FROM l EXCEPT SELECT x FROM r
SELECT a FROM l EXCEPT ALL SELECT x FROM r EXCEPT ALL SELECT y FROM r
(SELECT id FROM l ORDER BY id DESC LIMIT 2) UNION ALL SELECT y FROM r ORDER BY 1 DESC LIMIT 5

-- Aggregates and DISTINCT
SELECT a, count(*), count(s), sum(b), sum(d), avg(d), avg(b), sum(f), min(s), max(t), bool_and(b > 1), bit_or(b), count_if(b > 2), round(stddev(f), 6), round(corr(f, d), 6) FROM l GROUP BY a
SELECT count(*), sum(a), max(s), count(1), sum(2) FROM l WHERE false
SELECT 1 FROM l HAVING true
SELECT 'k' AS k, a + 1 AS e, a + 1 AS same, count(*) FROM l GROUP BY ALL
SELECT 'k' AS k, count(*) FROM l WHERE id < 0 GROUP BY 1
SELECT count(DISTINCT a), sum(DISTINCT d) FILTER (b > 1), count(*) FILTER (false), count(DISTINCT (a, b)), list(DISTINCT s ORDER BY s DESC) FROM l
SELECT a, string_agg(s, '-' ORDER BY id DESC), list(b ORDER BY b NULLS FIRST, id), first(s ORDER BY t, id), arg_max(s, id), arg_min(id, id, 2), max(b, 2), histogram(b) FROM l GROUP BY a
SELECT median(d), quantile_cont(f, 0.3), quantile_cont(d, [0.1, 0.7]), quantile_disc(a, 0.1), quantile_disc(id, 0.7), percentile_cont(0.3) WITHIN GROUP (ORDER BY id DESC), percentile_disc(0.3) WITHIN GROUP (ORDER BY id DESC), mad(f), approx_count_distinct(a) FROM l
SELECT a, b, sum(a), grouping(a, b), grouping(b) FROM l GROUP BY ROLLUP (a, b)
SELECT a % 2, s, count(DISTINCT b) FROM l GROUP BY CUBE (a % 2, s) HAVING grouping(s) = 1 OR count(*) > 1
SELECT a, b, count(*) FROM l WHERE id < 0 GROUP BY GROUPING SETS ((a), (b), (), ())
SELECT a, grouping(a), count(*) FROM l GROUP BY a
SELECT DISTINCT a, a, b % 2, 1 FROM l
SELECT DISTINCT li, st.x FROM l
SELECT DISTINCT ON (a, b % 2) a, s FROM l ORDER BY a, t DESC, id
SELECT DISTINCT a FROM l ORDER BY a DESC LIMIT 2
FROM (SELECT a, b, d FROM l) PIVOT (sum(d) FOR b IN (1, 2))
PIVOT (SELECT a, s, d FROM l) ON s IN ('ant', 'Bee') USING max(d) GROUP BY a
UNPIVOT (SELECT id, a, b FROM l) ON a, b INTO NAME k VALUE v

-- Windows
SELECT id, row_number() OVER w, rank() OVER v, dense_rank() OVER v, percent_rank() OVER v, cume_dist() OVER v, ntile(3) OVER w FROM l WINDOW w AS (PARTITION BY a ORDER BY b DESC NULLS FIRST, id), v AS (ORDER BY b)
SELECT id, lag(s) OVER w, lead(b, 2, -1) OVER w, lag(b, a, id) OVER w, lag(b IGNORE NULLS) OVER w, first_value(b IGNORE NULLS) OVER w, last_value(s) OVER w, nth_value(s, 2) OVER w, fill(d) OVER w FROM l WINDOW w AS (PARTITION BY id % 2 ORDER BY id)
SELECT id, sum(d) OVER (), count(*) OVER (PARTITION BY a), sum(b) OVER (ORDER BY a), max(s) OVER (PARTITION BY a, a), count(DISTINCT b) OVER (PARTITION BY a), sum(b) FILTER (b > 2) OVER (PARTITION BY 1), median(d) OVER (ORDER BY id ROWS 2 PRECEDING) FROM l
SELECT id, sum(b) OVER (ORDER BY id ROWS BETWEEN id % 3 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW), sum(b) OVER (ORDER BY a GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES), sum(b) OVER (ORDER BY a RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE GROUP), list(id) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM l
SELECT id, sum(b) OVER (ORDER BY a DESC RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY d RANGE 1.5 PRECEDING), count(*) OVER (ORDER BY a RANGE 1.5 PRECEDING), count(*) OVER (ORDER BY t RANGE INTERVAL 1 DAY PRECEDING), count(*) OVER (ORDER BY t::DATE RANGE BETWEEN INTERVAL 1 DAY PRECEDING AND CURRENT ROW), count(*) OVER (ORDER BY t::DATE RANGE 2 PRECEDING), count(*) OVER (ORDER BY f RANGE id PRECEDING) FROM l
SELECT id, string_agg(s, ',' ORDER BY id DESC) OVER (PARTITION BY a), rank(ORDER BY b) OVER (ORDER BY id ROWS 3 PRECEDING), first_value(id ORDER BY t, id) OVER (PARTITION BY a) FROM l
SELECT id FROM l QUALIFY row_number() OVER (PARTITION BY a ORDER BY t DESC, id) = 1
SELECT a, sum(d), sum(sum(d)) OVER (ORDER BY a), rank() OVER (ORDER BY sum(d)) AS n FROM l GROUP BY a QUALIFY n < 4

-- Order, and who relies on it
SELECT s FROM l ORDER BY t DESC, id LIMIT 4 OFFSET 2
SELECT id FROM l ORDER BY id OFFSET 27
SELECT id FROM l LIMIT 0
SELECT id FROM l ORDER BY id LIMIT 1 + 1
SELECT s FROM (SELECT s FROM l ORDER BY -id) WHERE s <> '' LIMIT 3
SELECT a, list(s), first(b), last(b), string_agg(s, '') FROM (SELECT a, b, s FROM l ORDER BY t DESC, id) GROUP BY a
SELECT s, row_number() OVER (), lag(s) OVER (), sum(b) OVER (ROWS UNBOUNDED PRECEDING), count(*) OVER (), first_value(s) OVER () FROM (SELECT s, b FROM l ORDER BY id DESC)
SELECT DISTINCT ON (a) a, id FROM (FROM l ORDER BY t, id)
WITH c AS (SELECT s FROM l ORDER BY t, id) SELECT (SELECT list(s) FROM c), (SELECT last(s) FROM c)
CREATE VIEW v AS SELECT s FROM l ORDER BY t, id; CREATE TABLE t AS FROM v LIMIT 9; CREATE TABLE u AS SELECT list(s) FROM t
CREATE TABLE t AS SELECT id AS k FROM l ORDER BY k DESC; CREATE TABLE u AS SELECT k, row_number() OVER () FROM t

-- UNNEST, VALUES and generators
SELECT id, unnest(li), unnest([a, b]) + 1, generate_subscripts(li, 1) FROM l
SELECT id, unnest([[a], li], recursive := true), unnest(st) FROM l
SELECT unnest([{'p': a, 'q': s}], recursive := true), unnest([a, b]::INTEGER[2]) FROM l
SELECT id, v FROM l, unnest(li) u(v)
SELECT id, v, n FROM l CROSS JOIN unnest(li) WITH ORDINALITY u(v, n) WHERE n > 1
SELECT id, v FROM l LEFT JOIN unnest(li) u(v) ON true
SELECT id, v, w FROM l, unnest(li) u(v), unnest(string_split(s, ',')) q(w)
SELECT id, i FROM l, range(a) g(i)
SELECT id, day FROM l, generate_series(t, t + INTERVAL 2 DAY, INTERVAL 1 DAY) g(day)
SELECT id, string_agg(upper(w), '|') FROM (SELECT id, unnest(list_reverse(string_split(s, ','))) AS w FROM l) GROUP BY id
SELECT id, v, n FROM l, unnest([5, 3, 4]) WITH ORDINALITY u(v, n)
SELECT *, row_number() OVER () FROM (VALUES (3, 'c'), (1.5, NULL), (2, 'b')) v(n, name)
VALUES (1, [1]), (NULL, [])
SELECT sum(i), list(i), count(*) FROM range(10, 0, -3) g(i)
FROM generate_series(DATE '2027-01-01', CAST(getvariable('day') AS DATE), INTERVAL 1 DAY)
SELECT *, row_number() OVER () FROM unnest([5, 3, 4])
SELECT count(*) FROM range(5), (VALUES (1), (2))

-- Subqueries beside filters that rule out NULLs, which DuckDB decorrelates in other ways
SELECT id FROM l WHERE b > 0 AND EXISTS (FROM r WHERE x = a AND y <> b) AND NOT EXISTS (FROM r WHERE x = a AND y <> b AND z > 'z4')
SELECT id FROM l WHERE a >= 0 AND b >= 0 AND NOT EXISTS (FROM r WHERE x = a AND y > b)
SELECT id, EXISTS (FROM r WHERE x = a AND y < b), b NOT IN (SELECT y FROM r WHERE x <> a) FROM l WHERE a >= 0 AND b >= 0
SELECT id FROM l WHERE id > 2 AND b < (SELECT avg(y) FROM r WHERE x = a) AND 0 = (SELECT count(*) FROM r WHERE y = b AND x > 1)
SELECT l.id FROM l JOIN l m ON l.b = m.a WHERE NOT EXISTS (FROM r WHERE x = l.a AND y <> l.b) OR m.id = 3

-- ASOF joins
SELECT id, z FROM l ASOF JOIN (SELECT DISTINCT ON (y) * FROM read_parquet('r.parquet') ORDER BY y, z) ON b >= y
SELECT id, n FROM l ASOF LEFT JOIN (SELECT x, y, count(*) AS n FROM r GROUP BY ALL) ON a = x AND b > y
SELECT id, n FROM l ASOF LEFT JOIN (SELECT x, y, min(z) AS n FROM r GROUP BY ALL) ON b + 1 <= y AND a IS NOT DISTINCT FROM x
SELECT l.id, m.id, m.li FROM l ASOF JOIN (FROM l WHERE id % 2 = 0) m ON l.t < m.t AND l.a = m.a
SELECT count(*) FROM l ASOF JOIN (SELECT DISTINCT x AS a FROM r) USING (a)

-- Distinct values in order
SELECT a, string_agg(DISTINCT upper('x'), ',' ORDER BY upper('x')) FROM l GROUP BY a
SELECT a, string_agg(DISTINCT id, ',' ORDER BY id DESC), string_agg(DISTINCT t::DATE ORDER BY t::DATE) FROM l GROUP BY a

-- A constant where DuckDB expects a percentile
SELECT a, mode(20), first(a + 1) FROM l GROUP BY a

-- A repeated correlation
SELECT id, b NOT IN (SELECT y FROM r WHERE a = x AND a = x) FROM l

-- What DuckDB 1.5 allowed or meant
SELECT a // b, a % b, d % 0, list_transform(li, v -> v + 1), s ~ 'n', s !~ 'a.t' FROM l
SELECT isnan('nan'::FLOAT), signbit('-nan'::DOUBLE), signbit('nan'::DOUBLE)
FROM range(5, 2, -1) WITH ORDINALITY
FROM unnest(['z', 'a', 'm']) WITH ORDINALITY
