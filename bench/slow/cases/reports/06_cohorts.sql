-- How many of each month's new customers buy again in each later month.
CREATE TABLE cohorts AS
WITH activity AS (
  SELECT s.customer_key, d.month_start, sum(s.net_amount) AS revenue
  FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key)
  WHERE s.customer_key IS NOT NULL
  GROUP BY ALL
), firsts AS (
  SELECT customer_key, min(month_start) AS cohort FROM activity GROUP BY customer_key
), counts AS (
  SELECT c.segment, f.cohort, date_diff('month', f.cohort, a.month_start) AS age, count(*) AS active, sum(a.revenue) AS revenue
  FROM activity a JOIN firsts f USING (customer_key) JOIN 'customer.parquet' c USING (customer_key)
  GROUP BY ALL
)
SELECT *, active / first_value(active) OVER (PARTITION BY segment, cohort ORDER BY age) AS retention FROM counts;
