Superseded by [billing once by declaration](../billed-once.md).

# The one `--again` for keys with a NULL counted too widely, and too narrowly

**Found by** an independent tester (a model), in [the fix that brought it](null-key-judged-by-samples.md). No release had the first three.

**How it showed.** Rolling exports with a new row without an id were refused every night, whatever had been given. A night that was run anew with `--again` counted as the user's word, so a later night billed 60 shipments again.
The word was forgotten when its night was replaced. And a widened key that was looked up by `IS NOT DISTINCT FROM`, as the refusal advises, billed the earlier night again.

**Cause.** Any standing run with `--again` and such repeats counted, and none counted for input that repeats an earlier night's.

**Fix.** Like counts for like. A run that repeats an earlier one's input under the same variables is always refused, and its `--again` says nothing of later nights. Any other `--again` counts, also once replaced;
for overlapping input only if its own input overlapped. The check for a column that earlier bills lack is made for every field of the key.

**Wrong guess.** That input which is sent again must bring its rows without a key again. A pipeline may take those from tonight's date only.

**Left** (`UndecidableLookupsTest`). A late depot's run, or a rolling export without a variable, needs `--again` each time that it has such a row: the count does not say which file has the row. A path that names the month needs it monthly.
A key that gains two columns at once is not noticed; each subset of the key would need its own join.

**Test.** In `LeavingOutTest`: `rollingExportsWithNewRowsWithoutAKeyNeedAgainOnceEvenIfThatNightIsReplaced`, `againForANightThatIsRunAnewSaysNothingOfLaterNights` and `soIsARowThatWasBilledBeforeItsKeyGainedAColumn`. The last two were seen to fail before;
of the first, the tester's script was.

**What it cost.** Another tester (a model) found that a sound lookup by `IS NOT DISTINCT FROM` with `union_by_name` is now refused, once and at each late depot, if `(7, NULL)` is followed by `(7, 2)`. The plan does not know which
earlier files lack a column. The second bill was worse, so the check stays, and `UndecidableLookupsTest` expects that case to fail.
The same tester showed that a rerun with `--again` under the next day's date still counts as the user's word, as does a run that was replaced since, where 0.7.0 went on to refuse resent files.
The first looks just like a rolling export, and the second was asked for by the tester before. Both stay, under the known issue for rows that were said to be new.
