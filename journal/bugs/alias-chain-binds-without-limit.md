# A chain of aliases was bound without end

- **Found by** an independent tester (a model).
- **How it showed.** A statement of 1 kB, with 15 aliases that each use the last three times, took the leader past 3.5 GiB and was never answered.
- **Cause.** The plan was weighed only after DuckDB had bound it, and binding looks at no interrupt and no memory limit.
- **Fix.** `WrittenOut` counts the terms on the syntax tree first, with aliases and macros written out, and refuses over 400,000. The old limit on the plan still decides below that.
- **Test.** `LongChainsTest.aliasesAndMacrosThatWouldNeverBeBoundAreRefusedAtOnce`, and the one after it for what must not be refused

The tree does not show whether a name is a column or an alias. It is taken for the alias unless its own item reads it. A macro with overloads, or one called as a method, is counted as a plain function.

Later, [binding in a process](../binding-in-a-process.md) replaced these counts, and their tests moved to `BindersTest`.
