Superseded by [billing once by declaration](../billed-once.md).

# An unread column switched the guard off

**Found by** an independent tester (a model).

**How it showed.** A night had one value that could not be decoded, in a column that its pipeline never read: nanoseconds in a
UTC timestamp, a Latin-1 letter, or on S3 a list in a file that was cut into tasks. After a late file, a second key billed all of it again.

**Cause.** The pass over whole rows swallowed the error and left the rest of its split out. The sample still claimed to be complete, so
it said that the nights shared no row, and that answer was final.

**Fix.** A sample that failed anywhere is unknown (`Sketch.UNKNOWN`), and so is every union with it. The night is then judged by its other samples.
To hash the rows without that column was rejected: it fails in some splits and not in others, so one row would have two hashes.

**Test.** `SameNightTest.norDoesALateFileBesideOneWithAnUnreadValueThatCannotBeDecoded`.
