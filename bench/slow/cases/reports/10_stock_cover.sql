-- Stock's value and weeks of cover in 2025, by category and week.
CREATE TABLE stock_cover AS
WITH demand AS (
  SELECT s.store_key, s.product_key, d.week_start, sum(s.quantity) AS units
  FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key)
  WHERE d.iso_year = 2025
  GROUP BY ALL
)
SELECT p.category, d.week_start, sum(i.on_hand * p.unit_cost) AS stock_value,
       sum(i.on_hand) / nullif(sum(m.units), 0) AS weeks_of_cover,
       avg(CASE WHEN i.on_hand = 0 THEN 1 ELSE 0 END) AS share_sold_out, count(*) - count(i.on_hand) AS not_counted
FROM 'inventory/*.parquet' i
JOIN 'calendar.parquet' d ON d.date_key = i.date_key
JOIN 'product.parquet' p ON p.product_key = i.product_key
LEFT JOIN demand m ON m.store_key = i.store_key AND m.product_key = i.product_key AND m.week_start = d.week_start
WHERE d.iso_year = 2025
GROUP BY ALL;
