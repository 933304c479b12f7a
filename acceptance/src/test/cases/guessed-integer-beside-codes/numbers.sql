CREATE TABLE t AS
SELECT (SELECT count(*) FROM 'orders.csv' o JOIN 'customers.csv' c ON o.customer = c.customer::BIGINT) AS pairs,
       (SELECT count(*) FROM 'customers.csv' WHERE customer = 12) AS twelves;
