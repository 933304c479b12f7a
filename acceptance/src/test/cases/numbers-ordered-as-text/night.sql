CREATE TABLE t AS FROM read_csv('d.csv') WHERE day = getvariable('day');
