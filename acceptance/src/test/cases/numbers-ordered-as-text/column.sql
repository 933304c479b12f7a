CREATE TABLE t AS SELECT max(COLUMNS(getvariable('column'))) FROM read_csv('d.csv');
