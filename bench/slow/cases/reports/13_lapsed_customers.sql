-- Gold and platinum customers who bought in 2024 and not in 2025, with what else is known of them.
CREATE TABLE lapsed_customers AS
SELECT c.customer_code, c.city, c.loyalty_tier,
       (SELECT sum(s.net_amount) FROM 'sales/*.parquet' s WHERE s.customer_key = c.customer_key) AS spent,
       (SELECT count(*) FROM 'returns/*.parquet' r WHERE r.customer_key = c.customer_key) AS returned,
       (SELECT v.source FROM 'page_views/*.parquet' v WHERE v.customer_key = c.customer_key
        ORDER BY v.viewed_at DESC, v.view_id DESC LIMIT 1) AS last_source
FROM 'customer.parquet' c
WHERE c.loyalty_tier IN ('Gold', 'Platinum')
  AND EXISTS (SELECT 1 FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key)
              WHERE s.customer_key = c.customer_key AND d.year = 2024)
  AND NOT EXISTS (SELECT 1 FROM 'sales/*.parquet' s JOIN 'calendar.parquet' d USING (date_key)
                  WHERE s.customer_key = c.customer_key AND d.year = 2025);
