CREATE TABLE t AS SELECT max(nullif(lower(amount), 'n/a')) FROM 'a.csv';
