-- Products that changed class from 2024 to 2025. Class A makes 80% of a department's revenue, and B the next 15%.
CREATE TABLE abc_moves AS
WITH yearly AS (
  SELECT d.year, p.department, p.sku, sum(s.net_amount) AS revenue
  FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key) JOIN 'product.parquet' p USING (product_key)
  WHERE d.year IN (2024, 2025)
  GROUP BY ALL
), running AS (
  SELECT *, sum(revenue) OVER (PARTITION BY year, department ORDER BY revenue DESC, sku) AS so_far,
         sum(revenue) OVER (PARTITION BY year, department) AS total
  FROM yearly
), classes AS (
  SELECT year, department, sku,
         CASE WHEN so_far <= 0.8 * total THEN 'A' WHEN so_far <= 0.95 * total THEN 'B' ELSE 'C' END AS class
  FROM running
)
SELECT * FROM (PIVOT classes ON year IN (2024, 2025) USING max(class) GROUP BY department, sku)
WHERE "2024" IS DISTINCT FROM "2025";
