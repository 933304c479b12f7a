-- Lines of December 2025 with over four times the product's usual amount, which were not returned.
CREATE TABLE unusual_lines AS
SELECT s.order_id, s.line_no, p.sku, st.store_name, s.quantity, s.net_amount
FROM 'sales/*.parquet' s
JOIN 'calendar.parquet' d USING (date_key)
JOIN 'product.parquet' p USING (product_key)
JOIN 'store.parquet' st USING (store_key)
WHERE d.year = 2025 AND d.month = 12
  AND s.net_amount > (SELECT 4 * avg(o.net_amount) FROM 'sales/*.parquet' o WHERE o.product_key = s.product_key)
  AND NOT EXISTS (SELECT 1 FROM 'returns/*.parquet' r WHERE r.order_id = s.order_id AND r.line_no = s.line_no);
