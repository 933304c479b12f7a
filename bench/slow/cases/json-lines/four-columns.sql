-- Four of nine keys are declared, and a twentieth of the rows is kept.
CREATE TABLE totals AS
SELECT customer % 100 AS band, count(*) AS scans, sum(amount) AS amount, max(seen) AS last
FROM read_json('scans/*.json', columns = {customer: 'INTEGER', zone: 'VARCHAR', seen: 'TIMESTAMP', amount: 'DECIMAL(9,2)'})
WHERE zone = 'zone-7'
GROUP BY ALL;
