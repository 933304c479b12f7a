-- Seconds of hashing that leave few rows. Nights with one salt share that work, within their project.
CREATE VIEW weights AS
SELECT customer, CAST(sum(cents + ascii(md5(repeat(note, 60) || getvariable('rows')))) AS BIGINT) AS total
FROM read_parquet('orders/*.parquet')
GROUP BY customer;

CREATE TEMP TABLE tonight AS SELECT getvariable('night') AS night;
CREATE UNIQUE INDEX weighed_nights ON tonight (night);

