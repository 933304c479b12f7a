CREATE VIEW orders AS FROM read_csv('*.csv', store_rejects = true);
CREATE TABLE t AS SELECT sum(amount) AS total, (SELECT count(*) FROM reject_errors) AS bad FROM orders;
