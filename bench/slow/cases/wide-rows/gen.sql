-- 8 million parcels of about 250 bytes with a UUID and free text: 2 GB raw. One sender has 30%. Run with --worker-memory 750m.
SET VARIABLE words = string_split('left at reception,signed by neighbour,gate was locked,second attempt made,fragile goods inside,customs papers missing,pallet rewrapped,driver called ahead,address label torn,held at the depot,ramp out of order,recipient on holiday,seal number checked,cold chain kept,weight was corrected,returned to sender', ',');
CREATE MACRO w(h, shift) AS getvariable('words')[1 + ((h >> shift) & 15)::INT];
COPY (SELECT md5((i - (i % 10 = 9)::INT)::VARCHAR)::UUID::VARCHAR AS id, i AS line,
             CASE WHEN h % 100 < 30 THEN 0 ELSE (h >> 8) % 300000 END::BIGINT AS sender,
             TIMESTAMP '2027-03-01' + to_seconds(((h >> 20) % 2600000)::BIGINT) AS seen, ((h >> 30) % 50000)::INT AS grams,
             'recipient.' || (h >> 24) % 9999991 || '@example.org' AS mail,
             concat_ws('; ', w(h, 0), w(h, 7), w(h, 14), w(h, 21), w(h, 28), w(h, 35), w(h, 42), w(h, 49)) AS remarks
      FROM (SELECT i, hash(i) AS h FROM range((8000000 * getvariable('scale'))::BIGINT) t(i))) TO 'parcels' (FORMAT parquet, COMPRESSION zstd, FILE_SIZE_BYTES '32MB');
