-- A dedup, a global rank, and invoice numbers that two outputs use. Customer 0 has a fifth of the lines.
CREATE VIEW orders AS
SELECT * FROM read_parquet('orders/*.parquet')
QUALIFY row_number() OVER (PARTITION BY order_id ORDER BY revision DESC, id) = 1;

CREATE TABLE invoices AS
SELECT 'INV-' || customer % 3 AS series,
       next_number('INV-' || customer % 3, row_number() OVER (PARTITION BY customer % 3 ORDER BY customer)) AS no,
       getvariable('night') AS night, customer, total, rank() OVER (ORDER BY total DESC) AS size_rank
FROM (SELECT customer, CAST(sum(cents) AS BIGINT) AS total FROM orders GROUP BY customer);

CREATE TABLE lines AS
SELECT i.series, i.no, row_number() OVER (PARTITION BY o.customer ORDER BY o.note, o.id) AS line_no, o.id, o.note, o.cents
FROM orders o JOIN invoices i ON i.customer = o.customer;

CREATE UNIQUE INDEX invoiced_customers ON invoices (night, customer);
