CREATE TABLE tariffs AS SELECT DISTINCT tariff FROM 'a.csv.gz';
