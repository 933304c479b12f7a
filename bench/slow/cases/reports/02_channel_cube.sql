-- Orders and buyers of 2025 by every combination of country, channel and loyalty tier.
CREATE TABLE channel_cube AS
SELECT st.country, s.channel, c.loyalty_tier, grouping(st.country, s.channel, c.loyalty_tier) AS level,
       count(DISTINCT s.order_id) AS orders, count(DISTINCT s.customer_key) AS buyers, sum(s.net_amount) AS revenue
FROM 'sales/*.parquet' s
JOIN 'calendar.parquet' d ON d.date_key = s.date_key
JOIN 'store.parquet' st ON st.store_key = s.store_key
LEFT JOIN 'customer.parquet' c ON c.customer_key = s.customer_key
WHERE d.year = 2025
GROUP BY CUBE (st.country, s.channel, c.loyalty_tier);
