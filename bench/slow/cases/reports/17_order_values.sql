-- The spread of order values by year, channel and the customer's age.
CREATE TABLE order_values AS
WITH orders AS (
  SELECT order_id, date_key, customer_key, channel, sum(net_amount)::DOUBLE AS amount, count(*) AS lines,
         bool_or(promo_code IS NOT NULL) AS promoted
  FROM 'sales/*.parquet' GROUP BY ALL
)
SELECT d.year, o.channel,
       CASE WHEN c.born_on IS NULL THEN 'unknown' WHEN date_diff('year', c.born_on, d.date) < 30 THEN 'under 30'
            WHEN date_diff('year', c.born_on, d.date) < 55 THEN '30 to 54' ELSE '55 and over' END AS age_band,
       count(*) AS orders, avg(o.amount) AS mean, stddev_samp(o.amount) AS deviation, median(o.amount) AS median,
       quantile_cont(o.amount, 0.95) AS p95, corr(o.amount, o.lines) AS amount_with_lines,
       avg(o.amount) FILTER (o.promoted) AS mean_if_promoted
FROM orders o JOIN 'calendar.parquet' d USING (date_key) LEFT JOIN 'customer.parquet' c USING (customer_key)
GROUP BY ALL;
