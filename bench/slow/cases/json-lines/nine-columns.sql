-- Every value is read.
CREATE TABLE totals AS
SELECT zone, express, count(*) AS scans, max(id) AS id, max(trace) AS trace, sum(customer)::BIGINT AS customers,
       max(seen) AS last, sum(amount) AS amount, max(weight) AS weight, max(note) AS note
FROM read_json('scans/*.json', columns = {id: 'BIGINT', trace: 'UUID', customer: 'INTEGER', zone: 'VARCHAR',
  seen: 'TIMESTAMP', amount: 'DECIMAL(9,2)', weight: 'DOUBLE', express: 'BOOLEAN', note: 'VARCHAR'})
GROUP BY ALL;
