-- Made-up input with the common kinds of columns. Each variant has other numbers of distinct values, since compiled
-- code is thrown away when it meets a width, a run or a NULL that it has never seen.
COPY (SELECT (hash(i * 4 // 5 // (1 + $variant)) >> 24 + $variant)::BIGINT AS id,
             (hash(i * 4 // 5) % (3 + $variant * 9))::INTEGER AS part,
             (hash(i) % 60 = 0)::INTEGER AS edition,
             (hash(i) % (2000 >> $variant))::INTEGER AS team,
             (hash(i + 1) % 12)::INTEGER AS x,
             (hash(i + 2) % 30)::INTEGER AS y,
             (i // 50000)::INTEGER AS steady,
             floor(pow($rows // 4, hash(i + 3) % 100000 / 1e5))::BIGINT * (1 + $variant % 2 * 7918) AS owner,
             'kind ' || floor(pow(9 + $variant * 6, hash(i * 4 // 5 + 5) % 1000 / 1e3))::INTEGER AS kind,
             ['red', 'green', 'ultramarine', 'yellow'][1 + (hash(i + 4) % 4)::INTEGER] AS colour,
             CASE WHEN hash(i + 6) % 300 = 0 THEN 'rare' ELSE 'usual' END AS state,
             left(md5(i::VARCHAR), 16 + $variant * 4 - (hash(i) % 16 = 0)::INTEGER) AS code,
             (hash(i + 8) % 999999 / 1000)::DECIMAL(9, 3) AS size,
             CASE WHEN hash(i + 9) % (2 + $variant * 20) = 0 THEN (i % 9999 / 100 - 5)::DECIMAL(9, 2) END AS extra,
             TIMESTAMP '2020-01-01' + to_seconds((hash(i * 4 // 5 + 10) % 88000)::BIGINT - 500) AS moment,
             TIMESTAMP '2020-01-01' + to_milliseconds((hash(i * 4 // 5 + 11) % 99999999)::BIGINT) AS seen,
             CASE WHEN hash(i + 12) % 50 > 0 THEN TIMESTAMP '2020-01-01' + to_hours((hash(i) % 40)::BIGINT) END AS due
      FROM range($rows) t(i))
TO $items (ROW_GROUP_SIZE $group);

COPY (SELECT (i * 10 // 11) * (1 + $variant % 2 * 7918) AS owner, 'Name of ' || hash(i) % 9999999 AS name,
             'R' || hash(i) % 12 AS region, (hash(i + 1) % 25 / 100)::DECIMAL(4, 2) AS share,
             hash(i + 2) % 50 = 0 AS flag, TIMESTAMP '2019-01-01' + to_hours((hash(i + 3) % 999)::BIGINT) AS seen
      FROM range($rows // 4) t(i))
TO $owners (ROW_GROUP_SIZE $group);

COPY (SELECT colour, x::INTEGER AS x, y::INTEGER AS y, DATE '2019-12-30' + day::INTEGER AS since,
             (hash(x, y, day) % 999 / 100)::DECIMAL(7, 2) AS low, (hash(y, x) % 9999 / 1e4)::DECIMAL(7, 4) AS step
      FROM unnest(['red', 'green', 'ultramarine', 'yellow']) c(colour), range(12) a(x), range(30) b(y), range(4) d(day)
      WHERE hash(x, y) % 200 > 0)
TO $cells;
