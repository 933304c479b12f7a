# Long lists of `OR`, `AND` and `UNION ALL` were not planned in 50 s

- **Found by** an independent tester (a model).
- **How it showed.** 20,000 `AND`s or `OR`s, and 5,000 `UNION ALL`s, passed a deadline of 50 s on a busy machine.
- **Cause.** Sampled stacks showed three squares: the values of an `OR` were sorted again for each term, each `AND` term was held against all before it,
  and each branch of a union copied the columns of all branches.
- **Fix.** One sort; only terms that another can imply are searched; a branch looks up its own columns. The three then ran in 10, 10 and 18 s at a load of 90.
- **Test.** `LongListsTest`, for `OR`. It counts bytes allocated, in which the other two barely show, so those were only timed by hand.

Left: cutting a chain of views on several tasks into stages. `StageCutter.mustFollow` searches all earlier stages for each operator.
Node ids cannot bound that search, since a merged stage has both old and new nodes. `LongListsTest` shows it.
