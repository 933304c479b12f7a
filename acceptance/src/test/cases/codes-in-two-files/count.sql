CREATE TABLE t AS SELECT count(DISTINCT code::VARCHAR) AS codes FROM read_csv('*.csv');
