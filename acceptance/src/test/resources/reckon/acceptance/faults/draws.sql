CREATE VIEW drawn AS
SELECT id, cents, random() AS coin, uuid() AS token, epoch_us(now()) AS stamp FROM read_parquet('orders/*.parquet');
-- From here on everything is a function of what was drawn.
CREATE TABLE draws AS SELECT id, coin, token, stamp FROM drawn;

CREATE TABLE routed AS
SELECT *, row_number() OVER (PARTITION BY CAST(floor(coin * 1000) AS INTEGER) ORDER BY token) AS place FROM drawn;

CREATE TABLE lots AS
SELECT 'LOT' AS series, next_number('LOT', row_number() OVER (ORDER BY first_token)) AS no,
       getvariable('night') AS night, lot, orders, total
FROM (SELECT CAST(floor(coin * 500) AS INTEGER) AS lot, min(token) AS first_token, count(*) AS orders,
             CAST(sum(cents) AS BIGINT) AS total
      FROM drawn GROUP BY ALL);

CREATE TEMP TABLE tonight AS SELECT getvariable('night') AS night;
CREATE UNIQUE INDEX drawn_nights ON tonight (night);
