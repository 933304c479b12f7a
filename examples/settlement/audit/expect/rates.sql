-- On the shard that holds the rates: step [3].
CREATE VIEW rates_out AS
SELECT service, origin_zone, dest_zone, base_fee, per_kg
FROM input_rates
WHERE valid_from <= CAST(getvariable('day') AS DATE)
QUALIFY row_number() OVER (PARTITION BY service, origin_zone, dest_zone
                           ORDER BY valid_from DESC, base_fee, per_kg) = 1;
