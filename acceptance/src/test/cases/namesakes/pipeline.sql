CREATE TABLE t AS SELECT amount FROM 'a.csv';
