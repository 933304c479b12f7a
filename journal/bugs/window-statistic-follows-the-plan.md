# A window's `corr` differed between plans

An independent tester (a model) found it in 0.9.0. Its last bits differed in 97% of two million rows.

**Cause.** A task whose exact states would take over a third of DuckDB's memory fell back to DuckDB's rounded ones. The Java operator asked
for far more memory than it needs, so as to agree with that.

**Fix.** The fallback is deleted, and the Java operator asks for what it uses. Exact states that do not fit fail the run, with the call's
name.

**Test.** `WindowsAndGroupsTest.noPlanChangesAStatisticOverALargePartition`, which used to allow a difference.
