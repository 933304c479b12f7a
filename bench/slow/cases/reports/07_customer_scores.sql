-- A mailing list: each customer's fifth by recency, frequency and spending.
CREATE TABLE customer_scores AS
WITH history AS (
  SELECT s.customer_key, DATE '2026-01-01' - max(d.date) AS days_since, count(DISTINCT s.order_id) AS orders,
         sum(s.net_amount) AS spent
  FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key)
  GROUP BY s.customer_key
)
SELECT c.customer_code, lower(c.email) AS email, h.days_since, h.orders, h.spent,
       ntile(5) OVER (ORDER BY h.days_since DESC, customer_key) AS recency,
       ntile(5) OVER (ORDER BY h.orders, customer_key) AS frequency,
       ntile(5) OVER (ORDER BY h.spent, customer_key) AS spending
FROM history h JOIN 'customer.parquet' c USING (customer_key)
WHERE c.email IS NOT NULL;
