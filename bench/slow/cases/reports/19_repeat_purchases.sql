-- The days between a customer's orders, and the spending in the 90 days up to each.
CREATE TABLE repeat_purchases AS
WITH orders AS (
  SELECT s.customer_key, s.order_id, s.channel, d.date, sum(s.net_amount) AS amount
  FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key)
  WHERE s.customer_key IS NOT NULL
  GROUP BY ALL
), sequenced AS (
  SELECT *, date - lag(date) OVER w AS gap, channel <> lag(channel) OVER w AS switched,
         sum(amount) OVER (PARTITION BY customer_key ORDER BY date RANGE INTERVAL 90 DAYS PRECEDING) AS spent_in_90_days
  FROM orders
  WINDOW w AS (PARTITION BY customer_key ORDER BY date, order_id)
)
SELECT year(q.date) AS year, c.segment, coalesce(c.loyalty_tier, 'None') AS tier, count(*) AS orders,
       avg(q.gap) AS mean_gap, count_if(q.switched) AS changes_of_channel, avg(q.spent_in_90_days) AS mean_spent_in_90_days
FROM sequenced q JOIN 'customer.parquet' c USING (customer_key)
GROUP BY ALL;
