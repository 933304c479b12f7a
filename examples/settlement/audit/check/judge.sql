-- On the leader: what was expected beside what was found.
CREATE TABLE found AS
SELECT subject, measure, sum(value) AS value
FROM (FROM facts_found
      UNION ALL
      SELECT 'invoice_lines', 'lines out of order', count(*)
      FROM seams a JOIN seams b ON b.entity = a.entity AND b.invoice_no = a.invoice_no AND b.line_no = a.line_no + 1
      WHERE a.closes AND b.opens AND (a.event_time, a.shipment_id, a.kind) > (b.event_time, b.shipment_id, b.kind))
GROUP BY subject, measure;

CREATE TABLE series_found AS
SELECT series, sum(numbers) AS numbers, sum(chain) AS chain FROM series_parts GROUP BY series;

CREATE MACRO names(series) AS coalesce(string_agg(coalesce(series, 'NULL'), ' ' ORDER BY series), 'none');

CREATE VIEW findings AS
SELECT subject, measure, e.value::VARCHAR AS expected, f.value::VARCHAR AS found
FROM expected e LEFT JOIN found f USING (subject, measure) WHERE subject <> 'events'
UNION ALL
SELECT 'events', 'billed, credited, in suspense or superseded',
       (SELECT value FROM expected WHERE (subject, measure) = ('events', 'of the day'))::VARCHAR,
       (sum(value) + (SELECT value FROM expected WHERE (subject, measure) = ('events', 'superseded')))::VARCHAR
FROM found WHERE (subject, measure) IN (('invoice_lines', 'rows'), ('credit_notes', 'claims'), ('suspense', 'rows'))
UNION ALL
SELECT 'series', 'with a gap, a repeat or a wrong start', 'none', names(series)
FROM series_found WHERE chain IS DISTINCT FROM link(series, 0, numbers)
UNION ALL
SELECT 'series', 'that end elsewhere than the run says', 'none', names(series)
FROM series_found FULL JOIN drawn d USING (series)
WHERE numbers IS DISTINCT FROM d.last - d.first + 1 AND EXISTS (FROM drawn);
