# A commit of 0.3.0 or 0.4.0 that left no trace became a gap

**Found by** the developer of the upgrade (a model), as a limit. A reviewer (a model) showed that the argument for leaving it was wrong.

**How it showed.** A leader of those releases dies at the commit of a night that may be a second bill. The warehouse is lost, or has only a record that
another run may have written. After the upgrade the run failed, and its numbers were given to no run.

**Cause.** Those releases logged the request and not its outcome, and their rules were gone. We had also held that an entry does not say whose it is. But every
source of a night of 0.4.0 has the field `possibleEvents`, if only as null, and none of 0.3.0 has.

**Fix.** Where nothing else shows the outcome, `FormerTwins` judges the commit by a frozen copy of the rule of 0.4.0. For an entry of 0.3.0 the rules of both must agree.
It reads the nights from the stored bytes, since today's records drop two fields and keep fewer hashes. No outcome that was known changes.

**Cost.** About 500 lines that only an upgrade from those releases runs.

**Left.** [An entry of 0.3.0 on which the two differ](../ledger-limits.md).

**Tests.** `FormerLogTest.commitThatLeftNoTraceIsJudgedAsItsReleaseDid` cuts both stored logs at each commit. The copy was also compared once with the builds of both releases
on 100,000 random pairs of nights each, of which about a tenth were twins, and never differed.
