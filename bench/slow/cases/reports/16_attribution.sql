-- Online orders of 2025, credited to the customer's last page view in the 30 days before.
CREATE TABLE attribution AS
WITH orders AS (
  SELECT s.order_id, s.customer_key, d.date, d.month_start, sum(s.net_amount) AS amount
  FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key)
  WHERE d.year = 2025 AND s.channel IN ('Web', 'Mobile app') AND s.customer_key IS NOT NULL
  GROUP BY ALL
), touches AS (
  SELECT DISTINCT ON (customer_key, viewed_at::DATE) customer_key, viewed_at::DATE AS date, coalesce(source, 'direct') AS source
  FROM 'page_views/*.parquet'
  WHERE customer_key IS NOT NULL
  ORDER BY customer_key, viewed_at::DATE, viewed_at DESC, view_id DESC
)
SELECT o.month_start, CASE WHEN o.date - t.date <= 30 THEN t.source ELSE 'none' END AS credited,
       count(*) AS orders, sum(o.amount) AS revenue
FROM orders o ASOF LEFT JOIN touches t ON t.customer_key = o.customer_key AND t.date <= o.date
GROUP BY ALL;
