-- On each owner of customers.
CREATE VIEW totals_out AS
SELECT customer_id, sum(line_count)::BIGINT AS line_count, sum(net)::DECIMAL(18, 2) AS net,
       sum(claims)::BIGINT AS claims, sum(claimed)::DECIMAL(18, 2) AS claimed
FROM total_parts GROUP BY customer_id;
