# `diff` did not see that a line had lost its invoice

**Found by** an independent tester (a model).

**How it showed.** An edit of a left join's condition left five of nine lines with NULL or `UNBILLED` for their invoice, and `diff` exited with 0. It did the same for a changed fee of `2.50 * len(list(no))`.

**Cause.** [The last fix](diff-leaves-out-amounts.md) held that a column with the same formula can differ only by what was drawn. But the data also decide whether a row gets a drawn value, and how many.

**Fix.** A formula now knows whether its value can be lacking: after an outer join, a union with NULL, an aggregate or a window. Such a column is compared by its outline, which is whether it is NULL, or a list's length and count.
What is computed from it keeps a formula only through a short list of functions that keep NULL. All else is compared whole.

**Options.** Taking the formula from `coalesce` and `len` alone would have left `concat`, structs and every function that we did not think of. Comparing the outline of every column would have added a useless column to the usual answer.

**Cost.** `string_agg(no)` and `coalesce(no, 0)` show as differences until they are named with `--ignore`. So does `'INV-' || no` in a run of 0.12.0, whose record cannot tell a safe formula from another.

**Test.** `DifferencesTest.whetherARowHasANumberIsComparedAndHowMany`, in both directions.
