# A usual spelling overruled a declared format

**Found by** an independent tester (a model).

**How it showed.** With `dateformat = '%m.%d.%Y'`, one value with a time made the column a TIMESTAMP, which was read with its day first. `timestampformat` alone did the same to a DATE.

**Cause.** Each type knew only its own format, and fell back on the usual spellings without one.

**Fix.** `TimeFormats` takes no usual spelling that the other format reads the other way round. Such a column stays text, or fails and names the missing option.

**Test.** `CsvDoubtsTest.noUsualSpellingOverrulesAFormat`.
