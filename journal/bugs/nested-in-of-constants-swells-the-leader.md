# Nested lists of constants were planned without end

- **Found by** an independent tester (a model).
- **How it showed.** A filter of 30 nested `(x IN (1, 2, 3))::INT` was bound at once. It then got no answer in 120 s, and took 1.4 GB of the leader in 10 s.
- **Cause.** `PredicateCompiler` compiles the value once for each candidate of a short list, and the sampler uses it. `InCopies` counted only lists that read a column.
- **Fix.** An IN whose value holds another is not sampled, and workers leave it to DuckDB, whose rule for such copies is off in planned SQL. That also covers nesting through views, which
  no count of one statement sees. `InCopies` counts short lists too, for statements that run whole.
- **Test.** `LongChainsTest.aChainOfViewsThatEachTestTheLastOnesValueWithInRuns`
- **Cost.** Such a filter gets a guessed selectivity, and rules out no folder.
