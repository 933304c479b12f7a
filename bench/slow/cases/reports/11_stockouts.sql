-- Spells of three weeks or more in which a store had none of a product.
CREATE TABLE stockouts AS
WITH marked AS (
  SELECT i.store_key, i.product_key, d.date, i.on_hand,
         row_number() OVER (PARTITION BY i.store_key, i.product_key ORDER BY d.date)
           - row_number() OVER (PARTITION BY i.store_key, i.product_key, i.on_hand = 0 ORDER BY d.date) AS spell
  FROM 'inventory/*.parquet' i JOIN 'calendar.parquet' d USING (date_key)
)
SELECT st.store_name, p.sku, min(m.date) AS first_week, max(m.date) AS last_week, count(*) AS weeks
FROM marked m JOIN 'store.parquet' st USING (store_key) JOIN 'product.parquet' p USING (product_key)
WHERE m.on_hand = 0
GROUP BY st.store_name, p.sku, m.spell
HAVING count(*) >= 3;
