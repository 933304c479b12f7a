CREATE TABLE t AS FROM read_csv('*.csv', types = {code: 'VARCHAR'});
