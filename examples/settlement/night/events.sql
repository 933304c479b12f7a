-- One depot's file: the positions from {first} up to {end}. `reckon generate` fills in the braces.
-- The first 95% of indexes are events; the rest are copies (4%) and corrections (1%) of them.
-- A correction can void an event or change its weight, day, customer, carrier or service. Some
-- copies tie with their original on received_at but differ in weight. Some legs hold two types.
-- With rising ids, each day has its own block of them. One shipment in a hundred then comes a night
-- late, as does a tenth of the copies and corrections, and half of the second deliveries are a day later.
WITH placed AS (SELECT range AS p, range * {stride} % {total} AS i FROM range({first}, {end})),
sourced AS (
    SELECT p, i, hash(p + {salt}) AS hp,
           CASE WHEN i < {originals} THEN i ELSE (hash(i + {salt}) % {originals})::BIGINT END AS e,
           CASE WHEN i >= {originals} AND i % 5 = 0 THEN 1 + i % 2 ELSE 0 END AS revision
    FROM placed),
hashed AS (
    SELECT *, e // {slots} AS s, hash(e // {slots} + 2 * {salt}) AS hs,
           hash(e // {slots} + 3 * {salt} + (revision > 0 AND hp % 7 = 0)::INT) AS ht,
           hash(e + 4 * {salt}) AS he,
           {rising} AND (hash(e // {slots} + 6 * {salt}) % 100 = 0
                         OR (i >= {originals} AND (hp >> 20) % 10 = 0)) AS late
    FROM sourced),
slotted AS (SELECT *, (e + (hs % {slots})::BIGINT) % {slots} AS slot FROM hashed),
typed AS (
    SELECT *, CASE WHEN slot = 0 THEN 'DELIVERED'
                   WHEN slot = 1 AND he % 100 < 4 THEN 'DELIVERED'
                   WHEN slot = 2 AND he % 100 < 13 THEN 'SURCHARGE'
                   WHEN slot IN (3, 4) AND (hs >> 8) % 100 < 2 AND he % 4 > 0 THEN 'DAMAGE_CLAIM'
                   ELSE ['BOOKED', 'PICKED_UP', 'SCAN_IN', 'SORTED', 'SCAN_OUT', 'LOADED',
                         'IN_TRANSIT', 'UNLOADED', 'CUSTOMS', 'OUT_FOR_DELIVERY'][1 + slot % 10]
              END AS event_type,
           TIMESTAMP '{day}' + to_seconds(((he >> 8) % 87300)::BIGINT - 450)
               - to_days((revision > 0 AND (hp >> 8) % 10 = 0)::INT + late::INT) AS event_time
    FROM slotted)
SELECT hex(hash(p + 5 * {salt})) AS event_id,
       CASE WHEN {rising}
            THEN (DATE '{day}' - DATE '1970-01-01' - (late OR (slot = 1 AND he % 100 < 2))::INT)
                 * 100000000000 + s
            ELSE (s * 2654435761 + {salt}) % 1099511627776 END AS shipment_id,
       event_type, CASE WHEN (he >> 58) = 0 THEN 0 ELSE slot END::INT AS leg,
       revision::INT AS revision,
       CASE WHEN revision > 0 AND hp % 4 = 0 THEN 'VOID' ELSE 'OK' END AS status,
       {depot}::INT AS depot_id,
       floor(pow({customers}, hash(ht) / 18446744073709551616))::BIGINT * 7919 % 100000007
           AS customer_id,
       floor(pow({carriers}, ((ht >> 24) % 1048576) / 1048576))::INT AS carrier_id,
       ['ECONOMY', 'ECONOMY', 'STANDARD', 'STANDARD', 'STANDARD', 'EXPRESS', 'EXPRESS',
        'OVERNIGHT'][1 + ((ht >> 44) % 8)::INT] AS service,
       ((hs >> 16) % 30)::INT AS origin_zone, ((hs >> 24) % 30)::INT AS dest_zone,
       ((100 + ((hs >> 32) % 500) * ((hs >> 44) % 400) + revision * (hp % 900)::INT
           + (hp % 11 = 0)::INT)::DECIMAL(9, 0) * 0.001)::DECIMAL(9, 3) AS weight_kg,
       CASE WHEN event_type IN ('SURCHARGE', 'DAMAGE_CLAIM')
            THEN ((50 + (he >> 32) % 20000)::DECIMAL(9, 0)
                  * CASE WHEN slot = 2 AND (he >> 24) % 8 = 0 THEN -0.03 ELSE 0.01 END)
            END::DECIMAL(9, 2) AS amount,
       event_time,
       CASE WHEN (ht >> 48) % 50 > 0
            THEN TIMESTAMP '{day}' + to_hours(12 + ((ht >> 54) % 40)::BIGINT - 24 * late::INT)
            END AS promised_by,
       event_time
           + to_milliseconds(((CASE WHEN hp % 2 = 0 THEN he ELSE hp END >> 16) % 600000)::BIGINT)
           AS received_at,
       'SCN-{depot_code}-' || (hp >> 40) % 200 AS device_id,
       (40000000 + {depot} * 15000 + (hp >> 48) % 4000)::INT AS latitude_e6,
       (-5000000 + {depot} * 31000 + (hp >> 36) % 4000)::INT AS longitude_e6,
       CASE WHEN (he >> 50) % 5 = 0 THEN ['left at reception', 'dock 4, ring twice',
            'Kühlkette geprüft', 'label damaged; re-keyed', 'signed by consignee']
            [1 + ((he >> 56) % 5)::INT] END AS note
FROM typed
