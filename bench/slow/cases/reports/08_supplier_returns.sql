-- Each supplier's returns by year of sale: how many, how soon and why.
CREATE TABLE supplier_returns AS
SELECT su.supplier_country, su.supplier_name, sold.year, count(*) AS lines, count(r.order_id) AS returned,
       coalesce(sum(r.refund), 0) / sum(s.net_amount) AS refund_rate, avg(back.date - sold.date) AS days_to_return,
       count(*) FILTER (r.reason IN ('Damaged', 'Not as described')) AS faults,
       string_agg(DISTINCT r.reason, ', ' ORDER BY r.reason) AS reasons
FROM 'sales/*.parquet' s
JOIN 'calendar.parquet' sold ON sold.date_key = s.date_key
JOIN 'product.parquet' p ON p.product_key = s.product_key
JOIN 'supplier.parquet' su ON su.supplier_key = p.supplier_key
LEFT JOIN 'returns/*.parquet' r ON r.order_id = s.order_id AND r.line_no = s.line_no
LEFT JOIN 'calendar.parquet' back ON back.date_key = r.date_key
GROUP BY ALL
HAVING count(*) >= 100;
