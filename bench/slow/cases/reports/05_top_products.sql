-- The ten best products of each region and quarter, with their share.
CREATE TABLE top_products AS
SELECT st.region, d.year, d.quarter, p.sku, p.product_name, sum(s.net_amount) AS revenue,
       rank() OVER (PARTITION BY st.region, d.year, d.quarter ORDER BY sum(s.net_amount) DESC) AS place,
       sum(s.net_amount) / sum(sum(s.net_amount)) OVER (PARTITION BY st.region, d.year, d.quarter) AS share
FROM 'sales/*.parquet' s
JOIN 'calendar.parquet' d USING (date_key)
JOIN 'store.parquet' st USING (store_key)
JOIN 'product.parquet' p USING (product_key)
WHERE d.year >= 2024
GROUP BY st.region, d.year, d.quarter, p.sku, p.product_name
QUALIFY place <= 10;
