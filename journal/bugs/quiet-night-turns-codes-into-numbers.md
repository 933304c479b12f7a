# Beside one odd folder, a quiet night's codes became numbers

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** Tonight's `cost_centre` had no type. Other days had text, but one had only NaN, which pandas writes as DOUBLE. `coalesce(cost_centre, '0040')` then published 40,
and such a folder that came later refused the repeat of a published key.

**Cause.** [Folders that disagree lend no type](borrowed-double-loses-a-cent.md), and the column silently stayed an INTEGER. So it did if the other folders could not be listed.

**Fix.** Both refuse a new run, and name the column and the files. Folders that only disagree about the kind of number still lend nothing, since an INTEGER takes on the type of any number that it meets.
A run that exists takes the types of the oldest files, as far as they agree.

**What lost.** The folder of NaN could have no say, and the night would then run. But a survey reads only the first row group's part of a footer, and not every writer counts NULLs.

**Test.** `FolderPruningTest.aColumnThatMayBeTextIsNotTakenForANumber`.

**A regression.** The refusal was too wide, and [has been replaced](quiet-night-refused-for-nothing.md).
