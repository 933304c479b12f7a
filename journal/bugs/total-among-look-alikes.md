# A labelled total was billed below look-alikes, or far into a file

**Found by** an independent tester (a model).

**How it showed.** `Total,,,SUM` passed below four shipments of `Total Oil`, 10,000 of `Sommer KG`, or 32 MiB of any.

**Cause.** Each test of a sum read the file again. So the guard had budgets, and called every later suspect a record.

**Fix.** The budgets are gone. [The journal](../guesses-in-text-files.md#totals) has the design.

**Cost.** Every row with an empty first field, or with the start of a label such as `Somm`, is now examined as text, and no longer only the first 10,000. [The checks](../checks-of-0.19.0-formats.md) have the times. More than 500 suspects in one piece that each need a test refuse the file.

**Test.** `CsvEndLinesTest.noNumberOfLookAlikesHidesATotal` and `linesThatAreTooManyToCheckAreRefused`
