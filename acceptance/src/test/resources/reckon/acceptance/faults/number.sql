CREATE TABLE bills AS
SELECT 'SHP' AS series, next_number('SHP', row_number() OVER (ORDER BY customer)) AS no, customer, sum(cents) AS total
FROM billed GROUP BY customer;

CREATE UNIQUE INDEX billed_shipments ON billed (shipment);
