CREATE TABLE t AS FROM read_csv('*.csv') JOIN (VALUES (1.1)) rates(code) USING (code);
