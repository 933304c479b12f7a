CREATE TABLE t AS
SELECT id, name, coalesce(centre, '0040') AS centre
FROM read_csv('orders.csv', types = {customer: 'VARCHAR', centre: 'VARCHAR'}) JOIN 'customers.csv' USING (customer);
