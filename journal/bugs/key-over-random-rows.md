# A key that summed randomly chosen rows billed the same input again

An independent tester (a model) found it. `sum(x) ... WHERE random() < 0.5` passed as an index's key, so equal SQL and input drew numbers twice.

**Cause.** `Derived` followed random values into formulas, but not the rows that they choose into aggregates and windows.

**Fix.** It also follows which operators have rows that chance has picked, and takes every aggregate and window over those for random. `KeyOrigins` had a second walk for the same question, which is gone.
We did not do the same for rows that `now()` filters. A night that bills what is due, and numbers its lines, is ordinary.

**Cost.** That refusal.

**Test.** `IndexTest.keysThatCannotBeComparedAcrossRunsAreRefused`.
