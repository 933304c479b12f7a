-- Both sides describe their tables by facts: (subject, measure, value), whose values add up over shards.

-- The outer hash mixes what the inner one only combined, so that rows cannot trade values unnoticed.
CREATE MACRO table_facts(subject, rows_of) AS TABLE
SELECT subject, unnest(['rows', 'checksum']) AS measure,
       unnest([count(*), coalesce(sum(hash(row_hash)), 0)])::DECIMAL(38, 0) AS value
FROM (SELECT hash(*COLUMNS(*)) AS row_hash FROM query_table(rows_of));

-- The sum of link(s, n - 1, n) over some numbers n is link(s, 0, last) only if they are 1 to last, each once.
CREATE MACRO link(series, low, high) AS
hash(hash(series, high::BIGINT))::HUGEINT - hash(hash(series, low::BIGINT))::HUGEINT;

CREATE TABLE facts (subject VARCHAR, measure VARCHAR, value DECIMAL(38, 0));
