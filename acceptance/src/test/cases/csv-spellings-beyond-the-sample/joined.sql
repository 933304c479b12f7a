CREATE TABLE t AS SELECT price, fee FROM 'a.csv.gz' JOIN (VALUES ('12.5', 1), ('12.50', 2)) fees(price, fee) USING (price);
