-- Revenue and margin by year, department, category and brand, with subtotals.
CREATE TABLE margin_rollup AS
SELECT d.year, p.department, p.category, p.brand, grouping(d.year, p.department, p.category, p.brand) AS level,
       sum(s.quantity) AS units, sum(s.net_amount) AS revenue, sum(s.net_amount - s.quantity * p.unit_cost) AS margin,
       sum(s.net_amount - s.quantity * p.unit_cost) / sum(s.net_amount) AS margin_rate
FROM 'sales/*.parquet' s
JOIN 'calendar.parquet' d USING (date_key)
JOIN 'product.parquet' p USING (product_key)
GROUP BY ROLLUP (d.year, p.department, p.category, p.brand);
