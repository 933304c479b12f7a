CREATE TABLE t AS SELECT count(*) FROM 'a.csv.gz' WHERE price = '12.50';
