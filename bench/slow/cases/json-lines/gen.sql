-- Six million lines of nine keys, 1.4 GB, with ids of 19 digits, doubles in full and a few busy customers.
COPY (
  SELECT (hash(i, 11) >> 1)::BIGINT AS id, md5(i::VARCHAR)::UUID AS trace,
         (hash(i, 12) % (1 + hash(i, 13) % 200000))::INT AS customer, 'zone-' || hash(i, 14) % 20 AS zone,
         TIMESTAMP '2027-01-04' + to_seconds(hash(i, 15) % 86400) AS seen,
         ((hash(i, 16) % 1000000)::DECIMAL(7, 0) * 0.01)::DECIMAL(9, 2) AS amount,
         hash(i, 17) % 1000003 / 7919 AS weight, hash(i, 18) % 9 = 0 AS express, left(md5((-i)::VARCHAR), 24) AS note
  FROM range((6000000 * getvariable('scale'))::BIGINT) t(i)
) TO 'scans' (FORMAT json, FILE_SIZE_BYTES '350MB');
