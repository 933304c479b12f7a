CREATE TABLE seen AS
SELECT shipment, customer, cents FROM read_parquet('published/' || getvariable('book') || '-*/billed/*.parquet');
