CREATE TABLE t AS SELECT DISTINCT * FROM read_csv('*.csv', types = {vat: 'DOUBLE', amount: 'DOUBLE'});
