-- Pairs of categories in one order of 2025, and how much more often than by chance.
CREATE TABLE bought_together AS
WITH baskets AS (
  SELECT DISTINCT s.order_id, p.category
  FROM 'sales/*.parquet' s JOIN 'product.parquet' p USING (product_key)
  WHERE s.date_key BETWEEN 20250101 AND 20251231
), singles AS (
  SELECT category, count(*) AS orders FROM baskets GROUP BY category
), pairs AS (
  SELECT a.category AS one, b.category AS other, count(*) AS orders
  FROM baskets a JOIN baskets b ON a.order_id = b.order_id AND a.category < b.category
  GROUP BY ALL
)
SELECT pairs.*, pairs.orders * (SELECT count(DISTINCT order_id) FROM baskets) / (x.orders * y.orders) AS lift
FROM pairs JOIN singles x ON x.category = pairs.one JOIN singles y ON y.category = pairs.other
WHERE pairs.orders >= 50;
