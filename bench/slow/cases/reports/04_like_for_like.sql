-- Weekly sales of the stores that opened before 2020, against 52 weeks earlier.
CREATE TABLE like_for_like AS
SELECT st.store_name, st.format, d.week_start, sum(s.net_amount) AS revenue, count(DISTINCT s.order_id) AS orders,
       sum(s.net_amount) / st.floor_area AS revenue_per_square_metre,
       sum(s.net_amount) - lag(sum(s.net_amount), 52) OVER w AS change_on_year,
       avg(sum(s.net_amount)) OVER (w ROWS 12 PRECEDING) AS mean_of_13_weeks
FROM 'sales/*.parquet' s
JOIN 'calendar.parquet' d USING (date_key)
JOIN 'store.parquet' st USING (store_key)
WHERE st.opened_on < DATE '2020-01-01'
GROUP BY st.store_name, st.format, st.floor_area, d.week_start
WINDOW w AS (PARTITION BY st.store_name ORDER BY d.week_start);
