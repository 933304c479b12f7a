-- A single machine would draw other values, so it takes one published value for each row of the input.
CREATE VIEW drawn AS
SELECT id, cents, coin, token, stamp
FROM read_parquet('orders/*.parquet') LEFT JOIN (SELECT DISTINCT ON (id) * FROM published.draws) USING (id);

SELECT error('the draws repeat, or the clock moved') FROM drawn
HAVING count(DISTINCT token) <> count(*) OR count(DISTINCT coin) < count(*) - 1 OR count(DISTINCT stamp) <> 1;
