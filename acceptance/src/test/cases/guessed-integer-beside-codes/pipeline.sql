CREATE TABLE t AS SELECT id, name FROM 'orders.csv' JOIN 'customers.csv' USING (customer);
