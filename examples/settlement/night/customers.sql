-- One to three records of each customer. A few customers are unknown or on hold.
SELECT c * 7919 % 100000007 AS customer_id,
       ['Acme', 'Børge & Søn', 'Müller', 'O''Neill', 'Zhōngyuǎn'][1 + c % 5] || ' ' || c AS name,
       printf('E%02d', floor(pow(41, hash(c + {salt}) % 1000 / 1000))::INT) AS entity,
       [0.000, 0.055, 0.190, 0.200, 0.210][1 + (hash(c + {salt}, v) % 5)::INT] AS vat_rate,
       c > 100 AND hash(v, c + {salt}) % 100 = 0 AS on_hold,
       TIMESTAMP '{day}' - to_days((30 * v + c % 30)::INT) AS updated_at
FROM range(1, {customers} + 1) t(c), range(3) u(v)
WHERE v <= c % 3 AND (c <= 100 OR hash(c + 2 * {salt}) % 200 > 0)
