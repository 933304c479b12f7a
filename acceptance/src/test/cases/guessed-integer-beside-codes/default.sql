CREATE TABLE t AS SELECT coalesce(centre, '0040') FROM 'orders.csv';
