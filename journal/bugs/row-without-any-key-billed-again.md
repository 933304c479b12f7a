Superseded by [billing once by declaration](../billed-once.md).

# A row whose whole key is NULL was billed again

**Found by** an independent tester (a model), and shown to be decidable by an independent checker (a model).

**How it showed.** A pipeline left out its bills by `ANTI JOIN ... USING (id)`. The run for a late depot billed each row without an id again, with exit 0.

**Cause.** NULL equals nothing. The check for missed bills counted a NULL in a part of a key, and spared a key that was all NULL.

**Fix.** [One rule](null-key-judged-by-samples.md) for both.

**Wrong guess.** That any NULL in the table's key column will do. The total of a `ROLLUP`, or a row that `UNION ALL` adds, has one each night, and met no lookup.
So a wholly NULL key counts only if the column is the very value that was looked up.

**Left.** A table that mixes looked-up rows with such others, or writes the key in another type than it is looked up in (`UndecidableLookupsTest`).

**Cost.** A pipeline whose rows rightly lack an id needs `--again` once.
Each pipeline that leaves out its bills reads its earlier keys once more. That was not timed.

**Test.** `LeavingOutTest.soItIsWithARowThatHasNoKeyAtAll`, which failed before, and `.aNullThatNoLookupHasMetIsNoKey`.
