CREATE TABLE t AS FROM read_csv('b.csv', header = false, columns = {id: 'BIGINT', code: 'VARCHAR'});
