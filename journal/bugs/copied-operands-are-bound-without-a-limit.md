# Some forms that double a formula were bound without a limit

**Found by** an independent tester (a model).

**How it showed.** A pipeline of 400 bytes with an overloaded macro took the leader past 2.5 GB. Looking for more of the kind, we found that
24 nested calls of `nullif`, as many `CASE x WHEN`, and as many `x IN (a, b)` did not end either.

**Cause.** `WrittenOut` knew only the first overload of a macro, no call as a method, and none of DuckDB's own macros. The parser copies the
subject of a CASE, and the optimiser the value before an IN.

**Fix.** `WrittenOut` counts the overload that is called, the receiver of a method, the built-in macros and IN. `CaseCopies` counts on the
tokens, before anything is parsed.

**Test.** Two tests in `LongChainsTest`, which also plan each form at a modest depth.

Binding in a child process with a limit on memory would cover forms that we do not know. It was not built: the binder calls back into the
catalog, and each admission would pay for a start.

Later, [binding in a process](../binding-in-a-process.md) replaced these counts, and their tests moved to `BindersTest`.
