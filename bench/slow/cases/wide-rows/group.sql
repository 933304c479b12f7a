-- A GROUP BY of long texts, most of which have one row.
CREATE TABLE o AS SELECT mail, remarks, count(*) AS parcels, sum(grams)::BIGINT AS grams, max(seen) AS seen FROM 'parcels/*.parquet' GROUP BY mail, remarks;
