CREATE TABLE t AS
SELECT list_max(list(one)) AS most FROM (SELECT any_value(amount) AS one FROM read_csv('a.csv') GROUP BY id);
