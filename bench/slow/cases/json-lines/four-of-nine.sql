-- As four-columns, but all keys are declared. Reckon checks those that are not read too.
CREATE TABLE totals AS
SELECT customer % 100 AS band, count(*) AS scans, sum(amount) AS amount, max(seen) AS last
FROM read_json('scans/*.json', columns = {id: 'BIGINT', trace: 'UUID', customer: 'INTEGER', zone: 'VARCHAR',
  seen: 'TIMESTAMP', amount: 'DECIMAL(9,2)', weight: 'DOUBLE', express: 'BOOLEAN', note: 'VARCHAR'})
WHERE zone = 'zone-7'
GROUP BY ALL;
