# An instant was read as a local time

**Found by** independent testers (models). Under `--time-zone Europe/Berlin`, 23:30 UTC was billed on the wrong day.

**Cause.** In Parquet, a timestamp with only a converted type is in UTC by the format's rule. We followed DuckDB, which takes it for
local. In CSV, the `Z` of `timestampformat = '...%SZ'` was matched as a letter, so the value had no zone.

**Fix.** Such a Parquet column is a `TIMESTAMPTZ`, nested too. A zone that a format spells out is read as the zone of a `TIMESTAMPTZ`.
Some old Python writers meant a local time by that form; `AT TIME ZONE 'UTC'` gives their clock.

**Test.** The cases `parquet-old-instant` and `csv-formats`.
