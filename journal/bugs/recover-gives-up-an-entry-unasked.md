# `recover` could give up an entry of the logbook without being told to

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** A listing of a folder is not taken at one instant. While one thread appended 14,555 entries to a real folder, 280 of another's 5,123 readings had a later entry and lacked an earlier one.
With such a listing planted, a recovery either refused a sound warehouse and advised `--accept-loss`, or succeeded and recorded the entry as given up. That entry may hold an adoption or a commit.
We have not seen it on whole clusters, which write a few entries a run.

**Cause.** The recovery judged its survey of the logbook, but took over from a later reading, and gave up whatever that one lacked.

**Fix.** A reading with a gap lists again. Entries are written in order, so all below the highest were there before the second listing began. A gap that stays, as in a restore that is still copying,
now refuses the takeover too, unless `--accept-loss` is given.

**Cost.** One more listing for each reading that covers a real gap.

**Test.** `GrowingLogbookTest`. Four of its six cases failed before.
