-- A retailer's star schema for 2022 to 2025: five fact tables with 40 million rows, and five dimensions.
-- A model wrote it and the reports beside it, from the manual alone, without reading the engine or its plans.
CREATE MACRO u(i, salt) AS (hash(hash(i::BIGINT * 1000 + salt + 20270108)) % 1000000007) / 1000000007;
CREATE MACRO even(i, salt, n) AS 1 + floor(u(i, salt) * n)::INT;
-- A few keys are far busier than the rest, and they are scattered over the range.
CREATE MACRO uneven(i, salt, n, steep) AS (1 + floor(pow(u(i, salt), steep) * n)::BIGINT * 7919 % n)::INT;
CREATE MACRO pick(i, salt, choices) AS choices[1 + floor(pow(u(i, salt), 1.6) * len(choices))::INT];
CREATE MACRO maybe(i, salt, share, x) AS CASE WHEN u(i, salt) < share THEN x END;
CREATE MACRO day_key(d) AS (year(d) * 10000 + month(d) * 100 + day(d))::INT;
CREATE MACRO price_of(product) AS (1.5 + pow(u(product, 1), 3) * 400)::DECIMAL(9, 2);

COPY (
  SELECT day_key(d) AS date_key, d AS date, year(d)::INT AS year, quarter(d)::INT AS quarter, month(d)::INT AS month,
         date_trunc('month', d)::DATE AS month_start, date_trunc('week', d)::DATE AS week_start,
         isoyear(d)::INT AS iso_year, week(d)::INT AS iso_week, dayname(d) AS day_name, isodow(d) > 5 AS is_weekend
  FROM (SELECT DATE '2010-01-01' + i::INT AS d FROM range(9131) t(i))
) TO 'calendar.parquet';

COPY (
  SELECT i::INT AS product_key, 'SKU-' || lpad(i::VARCHAR, 7, '0') AS sku,
         concat_ws(' ', pick(i, 2, ['Classic', 'Organic', 'Premium', 'Compact', 'Family', 'Travel', 'Eco']),
                   pick(i, 3, ['red', 'blue', 'steel', 'oak', 'linen', 'black']), 'article', i) AS product_name,
         department, department || ' / range ' || uneven(i, 4, 12, 1.5) AS category,
         maybe(i, 5, 0.96, 'Brand ' || upper(left(md5(uneven(i, 6, 2500, 2.5)::VARCHAR), 7))) AS brand,
         uneven(i, 7, 4000, 2) AS supplier_key, price_of(i) AS list_price,
         (price_of(i) * (0.4 + 0.4 * u(i, 8)))::DECIMAL(9, 2) AS unit_cost
  FROM (SELECT i, pick(i, 9, ['Grocery', 'Home and Kitchen', 'Clothing', 'Electronics', 'Health and Beauty', 'Toys',
                              'Garden', 'Sports', 'Books', 'Pet Supplies']) AS department FROM range(1, 150001) t(i))
) TO 'product.parquet';

COPY (
  SELECT i::INT AS supplier_key, 'Supplier ' || upper(left(md5(i::VARCHAR), 9)) || ' Ltd' AS supplier_name,
         pick(i, 10, ['China', 'Germany', 'Poland', 'Vietnam', 'Italy', 'Türkiye', 'India']) AS supplier_country
  FROM range(1, 4001) t(i)
) TO 'supplier.parquet';

COPY (
  SELECT i::INT AS store_key, 'Store ' || lpad(i::VARCHAR, 3, '0') AS store_name, country,
         country || ' ' || pick(i, 11, ['North', 'South', 'East', 'West', 'Central']) AS region,
         pick(i, 12, ['Supermarket', 'Express', 'Hypermarket', 'Outlet']) AS format,
         DATE '2005-01-01' + even(i, 13, 6200) AS opened_on, maybe(i, 14, 0.97, 200 + even(i, 15, 6000)) AS floor_area
  FROM (SELECT i, pick(i, 16, ['Germany', 'France', 'Spain', 'Netherlands', 'Austria', 'Portugal']) AS country
        FROM range(1, 501) t(i))
) TO 'store.parquet';

COPY (
  SELECT i::INT AS customer_key, 'C' || upper(left(md5(i::VARCHAR), 15)) AS customer_code,
         maybe(i, 17, 0.9, left(md5(i || 'm'), 10) || '@' || pick(i, 18, ['example.com', 'Example.org', 'mail.example',
                                                                       'post.example', 'example.net'])) AS email,
         pick(i, 19, ['Consumer', 'Family', 'Student', 'Small Business', 'Corporate']) AS segment,
         maybe(i, 20, 0.6, pick(i, 21, ['Bronze', 'Silver', 'Gold', 'Platinum'])) AS loyalty_tier,
         'Town ' || uneven(i, 22, 6000, 3) AS city, maybe(i, 23, 0.85, DATE '1945-01-01' + even(i, 24, 22000)) AS born_on
  FROM range(1, 1500001) t(i)
) TO 'customer.parquet';

-- Order lines in order of time. Trade grows, and a sixth of the orders have no known customer.
CREATE TABLE lines AS
SELECT *, (quantity * price_of(product_key) * coalesce(discount_percent, 0) / 100)::DECIMAL(12, 2) AS discount
FROM (
  SELECT i, o AS order_id, n::INT AS line_no, DATE '2022-01-01' + floor(pow(o / 8000000, 0.85) * 1461)::INT AS sold_on,
         maybe(o, 25, 0.84, uneven(o, 26, 1500000, 2.5)) AS customer_key, uneven(o, 27, 500, 2) AS store_key,
         pick(o, 28, ['In store', 'Web', 'Mobile app', 'Telephone']) AS channel,
         uneven(i, 29, 150000, 4) AS product_key, 1 + floor(pow(u(i, 30), 4) * 12)::INT AS quantity,
         maybe(i, 31, 0.25, 5 * even(i, 32, 8)) AS discount_percent
  FROM (SELECT o, n, o * 10 + n AS i
        FROM (SELECT o, unnest(range(1, 1 + even(o, 33, 5))) AS n FROM range(8000000) t(o)))
);

COPY (
  SELECT order_id, line_no, day_key(sold_on) AS date_key, customer_key, store_key, product_key, channel,
         CASE WHEN discount_percent IS NOT NULL THEN 'PROMO-' || strftime(sold_on, '%y%m') || '-' || discount_percent END AS promo_code,
         quantity, discount, (quantity * price_of(product_key) - discount)::DECIMAL(12, 2) AS net_amount
  FROM lines
) TO 'sales' (FORMAT parquet, FILE_SIZE_BYTES '64MB');

COPY (
  SELECT order_id, line_no, day_key(sold_on + uneven(i, 34, 60, 2)) AS date_key, customer_key, store_key, product_key,
         maybe(i, 35, 0.9, pick(i, 36, ['Changed mind', 'Wrong size', 'Damaged', 'Not as described', 'Late'])) AS reason,
         quantity, (quantity * price_of(product_key) - discount)::DECIMAL(12, 2) AS refund
  FROM lines WHERE u(i, 37) < 0.02 + 0.2 * pow(u(product_key, 38), 3)
) TO 'returns' (FORMAT parquet, FILE_SIZE_BYTES '64MB');

-- Each Monday's count, of 40,000 pairs of a store and a product.
COPY (
  SELECT day_key(DATE '2022-01-03' + 7 * w::INT) AS date_key, store_key, product_key,
         maybe(w * 100000 + p, 39, 0.99, greatest(0, even(w * 100000 + p, 40, 20 + even(p, 41, 300)) - 12)) AS on_hand
  FROM range(208) t(w),
       (SELECT uneven(i, 42, 500, 2) AS store_key, uneven(i, 43, 150000, 4) AS product_key, min(i) AS p
        FROM range(42000) t(i) GROUP BY ALL)
  ORDER BY ALL
) TO 'inventory' (FORMAT parquet, FILE_SIZE_BYTES '64MB');

-- Page views of 2024 and 2025, in bursts of five.
COPY (
  SELECT i AS view_id, TIMESTAMP '2024-01-01' + to_seconds(floor(i // 5 * 52.5)::BIGINT + even(i, 44, 2400)) AS viewed_at,
         'v-' || left(md5(visitor::VARCHAR), 16) AS visitor_id, maybe(visitor, 45, 0.55, visitor) AS customer_key,
         maybe(i, 46, 0.7, uneven(i, 47, 150000, 4)) AS product_key,
         maybe(i // 5, 48, 0.8, pick(i // 5, 49, ['search', 'email', 'social', 'affiliate', 'display'])) AS source,
         pick(i // 5, 50, ['phone', 'desktop', 'tablet']) AS device, -40 * ln(1 - u(i, 51)) AS seconds_on_page
  FROM (SELECT i, uneven(i // 5, 52, 1500000, 2.5) AS visitor FROM range(6000000) t(i))
) TO 'page_views' (FORMAT parquet, FILE_SIZE_BYTES '64MB');

COPY (
  SELECT (DATE '2022-01-01' + to_months(m::INT))::DATE AS month_start, s::INT AS store_key, department,
         (2000 + 30000 * u(s * 100 + m, 53 + length(department)))::DECIMAL(12, 2) AS target
  FROM range(48) a(m), range(1, 491) b(s), (SELECT DISTINCT department FROM 'product.parquet')
  ORDER BY ALL
) TO 'budget.parquet';
