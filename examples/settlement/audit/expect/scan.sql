-- On every shard: those of its events that can become money.
-- Unlike IN, list_contains runs in the scan.
CREATE MACRO is_money(event_type) AS list_contains(['DELIVERED', 'SURCHARGE', 'DAMAGE_CLAIM'], event_type);

CREATE VIEW money_events AS
SELECT shipment_id, event_type, leg, revision, received_at, event_id,
       status = 'OK' AND CAST(event_time AS DATE) = CAST(getvariable('day') AS DATE) AS counts,
       CASE WHEN event_type = 'DAMAGE_CLAIM' THEN depot_id END AS depot_id,
       customer_id, carrier_id, service, origin_zone, dest_zone, weight_kg, amount, event_time,
       event_time <= promised_by AS punctual
FROM input_events WHERE is_money(event_type);

CREATE VIEW events_out AS FROM money_events;

CREATE VIEW own_legs_out AS SELECT DISTINCT leg FROM money_events;
