# A costly filter took the leader's memory, or all of its turns to plan

- **Found by** an independent tester (a model), in two forms.
- **How it showed.** `len(generate_series(...)) > 30` over 80 kB of CSV took the leader past 5 GiB. Four tries of a filter with `levenshtein` of long texts, each ended by its deadline, left no turn for anybody's run.
- **Cause.** The leader computes filters and keys on the sample, in DuckDB, whatever they are.
- **Fix.** It computes only expressions whose cost is in proportion to their input: any function between values of fixed width, and a list of others. The rest get the guess that a filter which raises gets. Each evaluation also ends work that nobody waits for.
- **Test.** `SampledStatisticsTest.whatCouldTakeAnyTimeOrMemoryIsNotComputed`

A time limit and a memory limit were the first idea. DuckDB looks at an interrupt only between batches of 2,048 rows, and one batch took minutes here. A limit by the clock would also give the same pipeline different plans. The cost is a worse estimate for filters with rarer functions.
