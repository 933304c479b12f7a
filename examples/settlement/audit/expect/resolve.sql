-- On each reducer, which has all events of its shipments: steps [1], [4] and [5], and sums for [6] to [9].

-- A rival, which has no event_type here, matters only where it meets a money event. Joining on a hash keeps the
-- table small, and a rival that passes by chance displaces nothing.
CREATE TABLE money_keys AS
SELECT hash(shipment_id, leg) AS key FROM events WHERE event_type IS NOT NULL AND getvariable('hard')::BOOLEAN;

CREATE TABLE rivals AS
SELECT shipment_id, leg, revision, received_at, event_id
FROM events SEMI JOIN money_keys ON key = hash(shipment_id, leg)
WHERE event_type IS NULL AND getvariable('hard')::BOOLEAN;

DROP TABLE money_keys;

CREATE VIEW contenders AS FROM events WHERE event_type IS NOT NULL UNION ALL BY NAME FROM rivals;

CREATE VIEW newest AS
SELECT * EXCLUDE (revision, received_at, event_id) FROM contenders
QUALIFY row_number() OVER (PARTITION BY shipment_id, leg,
                                        CASE WHEN NOT getvariable('hard')::BOOLEAN THEN event_type END
                           ORDER BY revision DESC, received_at DESC, event_id) = 1;

CREATE TABLE todays_events AS
SELECT * EXCLUDE (counts),
       row_number() OVER (PARTITION BY shipment_id, event_type, on_hold
                          ORDER BY CASE WHEN event_type = 'DAMAGE_CLAIM' THEN event_time END,
                                   CASE WHEN event_type = 'DELIVERED' THEN -leg ELSE leg END) AS attempt
FROM newest LEFT JOIN holds USING (customer_id)
WHERE counts;

CREATE VIEW billable AS FROM todays_events WHERE NOT on_hold AND (attempt = 1 OR event_type = 'SURCHARGE');

CREATE VIEW claims AS FROM billable WHERE event_type = 'DAMAGE_CLAIM';

CREATE VIEW surcharges AS FROM billable WHERE event_type = 'SURCHARGE';

CREATE VIEW deliveries AS
SELECT *, r.service IS NOT NULL AS rated
FROM billable LEFT JOIN rates r USING (service, origin_zone, dest_zone)
WHERE event_type = 'DELIVERED';

CREATE VIEW suspense AS
SELECT shipment_id, event_type, leg, customer_id,
       CASE WHEN on_hold THEN 'ON_HOLD' ELSE 'UNKNOWN_CUSTOMER' END AS reason
FROM todays_events WHERE on_hold OR on_hold IS NULL
UNION ALL
SELECT shipment_id, event_type, leg, customer_id, 'NO_RATE' FROM deliveries WHERE base_fee IS NULL;

INSERT INTO facts
FROM table_facts('suspense', 'suspense')
UNION ALL SELECT 'events', 'of the day', count(*) FROM todays_events
UNION ALL SELECT 'events', 'superseded', count(*) FROM todays_events
          WHERE NOT on_hold AND attempt > 1 AND event_type <> 'SURCHARGE';

-- Lines that tie in all that invoice_lines shows are ordered by leg, which it does not show.
SELECT error('the order of the surcharges of shipment ' || shipment_id || ' cannot be checked: they have one time')
FROM surcharges GROUP BY customer_id, shipment_id, event_time HAVING count(DISTINCT [amount]) > 1;

CREATE VIEW carrier_parts_out AS
SELECT carrier_id, count(*) AS shipments, count(CASE WHEN punctual THEN 1 END) AS on_time,
       sum(weight_kg) AS weight_kg
FROM deliveries GROUP BY carrier_id;

CREATE VIEW depot_parts_out AS
SELECT depot_id, count(*) AS claims, sum(amount) AS claimed FROM claims GROUP BY depot_id;

CREATE VIEW weight_parts_out AS
SELECT customer_id, sum(weight_kg)::DECIMAL(18, 3) AS weight_kg,
       bool_or(delivered) AS delivered, bool_or(charged) AS charged
FROM (SELECT customer_id, weight_kg, true AS delivered, rated AND carrier_id IS NOT NULL AS charged FROM deliveries
      UNION ALL
      SELECT customer_id, NULL, false, true FROM surcharges)
GROUP BY customer_id;
