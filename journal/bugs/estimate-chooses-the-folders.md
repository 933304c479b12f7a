# An idle depot's file made every day the night's input

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** A view had two readers, each with a filter on the day, and the latest folder had a file without rows. All days were then read, so an old DOUBLE made `pieces // 2` give 3.5 for 3.
With such a file in tonight's folder, the night or its repeat was refused. A joined table of one row a day lost its filter too.

**Cause.** The folders were chosen by the filters that a plan moves to its scans. A plan leaves out those that seem to save little, and judged that by the one example file.

**Fix.** For this choice every filter is moved, whatever it saves. A run that exists keeps the folders that it has pinned.

**Test.** `FolderPruningTest.noFilesSizeDecidesWhichFoldersAreRead`.

## What stays

The same tester found these. Neither was tried, and both have a test in `LookAlikesTest` that is expected to fail.

- A day from a table of parameters, a filter inside a statement that runs whole, and one in an unread view rule out no folder. Each needs a rewrite of its own.
- If no folder passes, all are input, and an old file can fail the holiday. One folder could lend the columns instead, but [its types would be a guess](borrowed-double-loses-a-cent.md).
