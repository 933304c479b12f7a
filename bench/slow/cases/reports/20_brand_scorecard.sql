-- Brands in the last quarter of 2025 from four fact tables, if they sold more than their department's mean.
CREATE TABLE brand_scorecard AS
WITH sold AS (
  SELECT s.product_key, sum(s.net_amount) FILTER (d.year = 2025) AS revenue,
         sum(s.net_amount) FILTER (d.year = 2024) AS revenue_year_before,
         sum(s.discount) FILTER (d.year = 2025 AND s.promo_code LIKE 'PROMO-%-40') AS deep_discounts
  FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key)
  WHERE d.quarter = 4 AND d.year IN (2024, 2025)
  GROUP BY ALL
), refunded AS (
  SELECT product_key, sum(refund) AS refunds
  FROM 'returns/*.parquet' JOIN 'calendar.parquet' USING (date_key) WHERE year = 2025 AND quarter = 4 GROUP BY ALL
), viewed AS (
  SELECT product_key, count(*) AS views
  FROM 'page_views/*.parquet' WHERE date_trunc('quarter', viewed_at) = DATE '2025-10-01' GROUP BY ALL
), stocked AS (
  SELECT product_key, sum(on_hand) AS on_hand
  FROM 'inventory/*.parquet' WHERE date_key = (SELECT max(date_key) FROM 'inventory/*.parquet') GROUP BY ALL
), brands AS (
  SELECT p.department, coalesce(p.brand, 'Own label') AS brand, sum(revenue) AS revenue,
         sum(revenue_year_before) AS revenue_year_before, sum(deep_discounts) AS deep_discounts, sum(refunds) AS refunds,
         sum(views) AS views, sum(on_hand * p.unit_cost) AS stock_value
  FROM 'product.parquet' p
  LEFT JOIN sold USING (product_key) LEFT JOIN refunded USING (product_key)
  LEFT JOIN viewed USING (product_key) LEFT JOIN stocked USING (product_key)
  GROUP BY ALL
)
SELECT b.*, (SELECT count(*) + 1 FROM brands o WHERE o.department = b.department AND o.revenue > b.revenue) AS place
FROM brands b
WHERE b.revenue > (SELECT avg(o.revenue) FROM brands o WHERE o.department = b.department);
