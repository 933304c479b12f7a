CREATE TABLE t AS SELECT id, name FROM 'orders.csv' o JOIN 'customers.csv' c ON o.customer = c.customer LIMIT 100 PERCENT;
