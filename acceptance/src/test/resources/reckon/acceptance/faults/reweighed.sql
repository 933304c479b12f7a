CREATE TABLE weighed AS
SELECT 'WGT' AS series, next_number('WGT', row_number() OVER (ORDER BY customer)) AS no, getvariable('night') AS night, customer, total + 7 AS total
FROM weights;
