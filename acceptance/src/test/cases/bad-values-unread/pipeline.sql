CREATE TABLE t AS SELECT sum(kg)::BIGINT AS kg FROM read_csv('ev') WHERE id <> 'Total';
