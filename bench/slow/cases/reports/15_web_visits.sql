-- Visits, which end after 30 idle minutes, by month, source and device.
CREATE TABLE web_visits AS
WITH gaps AS (
  SELECT *, CASE WHEN viewed_at - lag(viewed_at) OVER (PARTITION BY visitor_id ORDER BY viewed_at, view_id)
                      <= INTERVAL 30 MINUTE THEN 0 ELSE 1 END AS is_start
  FROM 'page_views/*.parquet'
), numbered AS (
  SELECT *, sum(is_start) OVER (PARTITION BY visitor_id ORDER BY viewed_at, view_id) AS visit_no FROM gaps
), visits AS (
  SELECT visitor_id, visit_no, min(viewed_at) AS started_at, count(*) AS pages, sum(seconds_on_page) AS seconds,
         arg_min(coalesce(source, 'direct'), view_id) AS source, arg_min(device, view_id) AS device
  FROM numbered GROUP BY visitor_id, visit_no
)
SELECT strftime(started_at, '%Y-%m') AS month, source, device, count(*) AS visits, count(DISTINCT visitor_id) AS visitors,
       avg(pages) AS mean_pages, avg((pages = 1)::INT) AS bounce_rate, median(seconds) AS median_seconds
FROM visits GROUP BY ALL;
