-- On the leader: steps [6], [7], [8] and [10]. Every series starts at 1.
CREATE VIEW carrier_ranks_out AS
SELECT carrier_id, shipments,
       rank() OVER (ORDER BY on_time / shipments DESC) AS punctuality_rank,
       dense_rank() OVER (ORDER BY weight_kg DESC) AS volume_rank
FROM (SELECT carrier_id, sum(shipments)::BIGINT AS shipments, sum(on_time)::BIGINT AS on_time,
             sum(weight_kg) AS weight_kg
      FROM carrier_parts GROUP BY carrier_id);

CREATE TABLE terms_out AS
SELECT customer_id, entity, percentile::TINYINT AS percentile,
       row_number() OVER (PARTITION BY entity ORDER BY customer_id) AS invoice_no
FROM (SELECT customer_id, charged,
             ntile(100) OVER (PARTITION BY delivered ORDER BY weight_kg DESC, customer_id) AS percentile
      FROM weights)
JOIN customers USING (customer_id)
WHERE charged;
