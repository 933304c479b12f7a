SELECT CAST(nullif(i % 5, 3) AS INTEGER) AS x, CAST(nullif(i * 3 % 8, 6) AS INTEGER) AS y, 'z' || i AS z
FROM range(13) rows(i)
