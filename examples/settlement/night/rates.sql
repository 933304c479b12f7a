-- Four periods of each rate, one of them in the future. A few routes have none.
SELECT service, o::INT AS origin_zone, d::INT AS dest_zone,
       DATE '{day}' + (7 - 30 * v)::INT AS valid_from,
       ((300 + hash(service, o, d, v + {salt}) % 900)::DECIMAL(9, 0) * 0.01)::DECIMAL(6, 2) AS base_fee,
       ((500 + hash(v + {salt}, d, o, service) % 4000)::DECIMAL(9, 0) * 0.0001)::DECIMAL(6, 4) AS per_kg
FROM unnest(['ECONOMY', 'STANDARD', 'EXPRESS', 'OVERNIGHT']) s(service),
     range(30) a(o), range(30) b(d), range(4) u(v)
WHERE hash(o * 30 + d + {salt}, service) % 200 > 0
