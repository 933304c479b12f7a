CREATE TABLE t AS SELECT max(day) AS day FROM read_csv('d.csv', dateformat = '%d%m%Y');
