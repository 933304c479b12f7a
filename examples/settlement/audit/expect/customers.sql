-- On the shard that holds the customers: step [2].
CREATE TABLE newest_customers AS
SELECT customer_id, name, entity, vat_rate, on_hold
FROM input_customers
QUALIFY row_number() OVER (PARTITION BY customer_id ORDER BY updated_at DESC, on_hold DESC, vat_rate) = 1
ORDER BY customer_id;

CREATE VIEW customers_out AS FROM newest_customers;

CREATE VIEW holds_out AS SELECT customer_id, on_hold FROM newest_customers;
