CREATE TABLE t AS FROM read_csv('d.csv') WHERE paid IN ('true', 'yes');
