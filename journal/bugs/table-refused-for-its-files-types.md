# A sound table was refused for its files' types

**Found by** an independent tester (a model).

**How it showed.** Imported times without a zone, INT96 and unsigned integers failed with "no type holds both".

**Cause.** A table's files were judged by the rules for globs, where no schema says what a value means.

**Fix.** The field's type says whether a time has a zone, counted from the epoch in UTC. An unsigned integer is read if it fits, and fails the run by name otherwise.

**Test.** `ScanCases.theTableSaysWhetherAnImportedTimeHasAZone` and `anUnsignedIntegerIsReadIfItFits`.

**A wrong guess.** The first version relied on DuckDB's cast for the check. Our own reader took the column instead, and published 4,000,000,000
as an INTEGER without an error. The test showed it, and that reader now leaves this pair to DuckDB.
