CREATE TABLE t AS
SELECT id, waited FROM read_parquet('*.parquet') JOIN (SELECT id FROM read_csv('*.csv')) USING (id);
