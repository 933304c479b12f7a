-- Half of the join's keys are NULL, and three tenths are one key.
CREATE TABLE matched AS
SELECT getvariable('night') AS night, a.id, b.note
FROM (SELECT id, CASE WHEN id % 10 < 5 THEN NULL WHEN id % 10 < 8 THEN 7 ELSE order_id END AS partner
      FROM read_parquet('orders/*.parquet')) a
LEFT JOIN read_parquet('orders/*.parquet') b ON b.id = a.partner;
