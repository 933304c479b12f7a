-- On each owner of customers.
CREATE VIEW weights_out AS
SELECT customer_id, sum(weight_kg)::DECIMAL(18, 3) AS weight_kg,
       bool_or(delivered) AS delivered, bool_or(charged) AS charged
FROM weight_parts GROUP BY customer_id;
