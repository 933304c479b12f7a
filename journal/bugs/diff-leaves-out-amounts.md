# `diff` called changed amounts equal

**Found by** an independent tester (a model).

**How it showed.** A recursive query split numbered invoices into rates. The prices changed, and `diff` said "has the same rows".

**Cause.** `diff` left out the columns that `KeyOrigins` calls drawn. That analysis guards indexes, where it is safe to call too much drawn: all columns of a statement that runs whole and reads a number,
and any value that reads one. For `diff` the safe side is the other. The same mistake hid `{no, cents}`, `count(no)`, `arg_max(cents, no)`, a union of numbers and amounts, and an amount under `CASE WHEN no IS NULL`.

**Fix.** `DrawnFormulas` finds the columns that follow from drawn values and other columns of their own row, and the run's record keeps a digest of each formula. A column is left out only if both runs have the same digest.
The columns that it reads are compared, so it can differ only by what was drawn. All else is compared.

| Option | Verdict |
|---|---|
| Follow columns through a recursive query | It mends one instance. |
| Leave out only the plain number | Safe, but `'INV-' || no` would make every row of every trial differ. |
| Leave out what reads only numbers and constants | A changed constant, as in `{no, fee: 5}`, would hide. |

**Cost.** A number that has passed a statement which runs whole is now compared, until the user names it with `--ignore`. The record's field `drawn` is no longer read, so a run of an earlier release vouches for no formula.

**Test.** `DifferencesTest.aNumberHidesNoOtherChangeInItsColumnOrItsStatement`, and `whatFollowsFromANumberAndTheRestOfItsRowIsLeftOut` for the other direction.

**Open.** The reader of input files refuses the columns `Ä` and `ä` in one file, so `diff` of such a table fails with that message.
