CREATE TABLE t AS SELECT t::DATE AS day FROM read_csv('mez.csv', types = {t: 'TIMESTAMPTZ'}, timestampformat = '%Y-%m-%d %H:%M MEZ');
