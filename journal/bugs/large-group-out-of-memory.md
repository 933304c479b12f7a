# `arg_max` and several quantiles failed for memory

- **Found by** an independent tester (a model).
- **How it showed.** `arg_max(name, ts)` failed at 4 million rows a group on workers of 2 GiB. Four quantiles of one column failed on 3 million rows, and ran on 5 million.
- **Cause.** `arg_max` gets an order for its ties, and DuckDB then holds the whole group. `rank-quantiles` held each call alone against the slot's memory, though each has its own copy.
- **Fix.** `FirstRows` writes `arg_max` and its kin as `first` with an order, for which DuckDB keeps one row. The rule adds up the calls.
- **Test.** `LargeGroupsTest`

The tester's script gave its own stock DuckDB 50 MB, which is too little for the query; it was rerun with 500 MB.

A tester had also seen ordered aggregates over 30,000 small groups fail on workers of 500 MiB. Six such queries over 1.8 million rows ran there.
