CREATE TABLE t AS SELECT max(amount) AS most FROM read_csv('spark.csv');
