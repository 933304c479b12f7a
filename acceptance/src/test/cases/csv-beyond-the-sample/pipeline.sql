CREATE TABLE sound AS SELECT rate, max(note) AS note, max(tariff) AS tariff FROM 'a.csv.gz' GROUP BY rate;
