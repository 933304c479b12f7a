-- Each region's monthly revenue in each category, against the same month a year before.
CREATE TABLE year_on_year AS
WITH monthly AS (
  SELECT st.region, p.category, d.year, d.month, sum(s.net_amount) AS revenue
  FROM 'sales/*.parquet' s, 'calendar.parquet' d, 'store.parquet' st, 'product.parquet' p
  WHERE s.date_key = d.date_key AND s.store_key = st.store_key AND s.product_key = p.product_key
  GROUP BY ALL
)
SELECT cur.*, prev.revenue AS revenue_year_before, cur.revenue / nullif(prev.revenue, 0) AS growth_factor,
       sum(cur.revenue) OVER (PARTITION BY cur.region, cur.category, cur.year ORDER BY cur.month) AS year_to_date
FROM monthly cur
LEFT JOIN monthly prev
  ON prev.region = cur.region AND prev.category = cur.category AND prev.year = cur.year - 1 AND prev.month = cur.month;
