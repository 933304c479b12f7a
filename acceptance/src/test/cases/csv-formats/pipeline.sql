CREATE TABLE t AS FROM read_csv('z.csv', types = {t: 'TIMESTAMPTZ'}, timestampformat = '%Y-%m-%dT%H:%M:%SZ');
