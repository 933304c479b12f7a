# Preparing a night changed the last digits of an entropy

An independent tester (a model) found it. The same report published other bits with stored work than without.

**Cause.** The planner gave the call an `ORDER BY`, and DuckDB drops it, since it takes `entropy` for independent of order. Its terms are added in the order of a hash table. We saw that when 50 million ordered rows passed in 100 MB.

**Fix.** `Entropy` writes the call as a sum over the sorted counts of a `histogram`. An ordered `list` would have kept DuckDB's own function, but holds every row where this holds each value once.

**Cost.** The last bits differ from those of earlier releases. We did not time it.

**Test.** `MachineStateTest.anEntropyHasTheSameBitsInAnyOrderOfItsRows`.
