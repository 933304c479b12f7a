CREATE TABLE t AS FROM read_csv('other/*.csv', types = {id: 'INT'}, store_rejects = true);
