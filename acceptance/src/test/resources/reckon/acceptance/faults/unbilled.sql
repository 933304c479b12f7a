-- It leaves out what the earlier nights of its book have billed.
CREATE VIEW due AS
FROM read_csv('depots/*.csv')
ANTI JOIN read_parquet('published/' || getvariable('book') || '-*/billed/*.parquet', columns = {shipment: 'BIGINT'})
USING (shipment);
