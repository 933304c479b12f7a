SELECT CAST(i AS INTEGER) AS id, CAST(nullif(i * 7 % 6, 4) AS INTEGER) AS a,
       CAST(nullif(i * 5 % 7, 3) AS INTEGER) AS b,
       ['ant', 'Bee', NULL, 'it''s', '', 'a,b,c', 'ANT', '12'][i % 8 + 1] AS s,
       CAST(nullif(i * 37 % 23, 5) / 4 AS DECIMAL(10, 2)) AS d, (i % 9 - 4) / 2 AS f,
       TIMESTAMP '2027-01-01 06:00' + to_hours(i * 17 % 100) AS t,
       CASE WHEN i % 5 <> 0 THEN [CAST(n * i % 7 AS INTEGER) FOR n IN range(i % 4)] END AS li,
       {'x': i % 3, 'y z': 'v' || i} AS st
FROM range(30) rows(i)
