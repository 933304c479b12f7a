CREATE TABLE t AS SELECT id FROM 'orders.csv' WHERE customer = getvariable('customer');
