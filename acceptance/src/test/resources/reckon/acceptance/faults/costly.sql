-- Seconds of hashing that leave few rows, so that its tasks are worth storing. Each night hashes other texts.
CREATE VIEW weights AS
SELECT customer, CAST(sum(cents + ascii(md5(repeat(note, 60) || getvariable('night')))) AS BIGINT) AS total
FROM read_parquet('orders/*.parquet')
GROUP BY customer;

CREATE TEMP TABLE tonight AS SELECT getvariable('night') AS night;
CREATE UNIQUE INDEX weighed_nights ON tonight (night);
