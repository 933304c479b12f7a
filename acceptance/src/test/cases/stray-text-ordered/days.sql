CREATE TABLE t AS SELECT max(day) FROM 'days.csv';
