-- Sales less refunds against the budget, with totals for regions and departments.
CREATE TABLE budget_variance AS
WITH movements AS (
  SELECT date_key, store_key, product_key, net_amount AS amount FROM 'sales/*.parquet'
  UNION ALL
  SELECT date_key, store_key, product_key, -refund FROM 'returns/*.parquet'
), actual AS (
  SELECT d.month_start, m.store_key, p.department, sum(m.amount) AS actual
  FROM movements m JOIN 'calendar.parquet' d USING (date_key) JOIN 'product.parquet' p USING (product_key)
  GROUP BY ALL
)
SELECT month_start, st.region, department, sum(a.actual) AS actual, sum(b.target) AS target,
       sum(coalesce(a.actual, 0) - coalesce(b.target, 0)) AS variance,
       count(*) FILTER (a.actual < b.target) AS misses, count(*) FILTER (b.target IS NULL) AS without_budget
FROM actual a
FULL JOIN 'budget.parquet' b USING (month_start, store_key, department)
JOIN 'store.parquet' st USING (store_key)
GROUP BY GROUPING SETS ((month_start, st.region, department), (month_start, st.region), (month_start, department), ());
