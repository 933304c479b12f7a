CREATE TABLE t AS FROM read_csv('north.csv', columns = {id: 'BIGINT'}, filename = true);
