CREATE TABLE sound AS SELECT rate, max(note) AS note FROM 'a.csv.gz' GROUP BY rate;
