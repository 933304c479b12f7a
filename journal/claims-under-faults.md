# Where claims meet faults

## The problem

[Unique indexes](billed-once.md), [their execution](index-execution.md) and void runs that return their numbers were built side by side.
A reviewer (a model) that had written none of them read the places where they meet, and tried its doubts on three coordinators and two
workers. Each fault below was seen in a test before it was mended.

## What held

Each was tried once unless a count is given, with an index of ids in a folder.

| Trial | Outcome |
|---|---|
| A replacement that drops half its keys is committed, and made void. Two runs are queued behind it. | The one with those keys is refused in favour of the revived run. The one with an anti join leaves them out, and gets the void run's numbers. |
| A committed run that reads `claimed` loses its leader and its files. | It is made again, and its new claims refuse the overlapping night behind it. |
| Two runs of the same 200,000 keys, and the leader killed within 0.4 s, four times. | One publishes and one is refused. |
| A series computed from the rows, without an index, then with one, then with `--again` alone. | Refused, adopted and refused, as for a named series. |
| The cluster's folder is copied to a path with `id=7/key_1=3` in it. | Claims hold, and name the right run. |
| An older ledger and `recover`; an older warehouse and `--accept-loss`. | Later claims and forgettings are learnt; lost claims refuse by name until they are forgotten. |

## What did not

**A run that is made again has two sets of claims.** A ledger restored to between its commits was expected to refuse later runs.
It was worse: the publisher tried for ever to keep the first commit's files, so nothing at all was published. And a rebuilt ledger learnt both
receipts, a hundred at a time, and kept the first whenever a batch ended between them. One rule mends both: the visible manifest decides.
Naming the folder by the run's id would have been shorter, but a late write could then pair one execution's rows with another's claims.

**A first index in a pipeline without numbers started an empty history,** if its key had never been published. The same input was
accepted again without a word, since the refusal looked only at shared series. It now also looks at the runs that automatic adoption
considers, those with the same tables. It does so only until a run has declared the index. Otherwise an unrelated job with the same
table names would need a new `--skip` after each of its nights.

**`index forget` cost sound nights.** Sent within 0.25 s of a submission, it had 10 of 20 refused for "missing or damaged" claims, whose
files it had deleted under the planner. Admission now plans again, as it does after `retire`. A running run lost all its work, so the
command now gives way to it. Deleting the files later would let both succeed, but needs a record of pending deletions, and a commit
check that tells forgetting from adopting. A run that starts between the command's look and its entry still has to be submitted again.

**Runs that build claims** matched wildcards under `published/`, and stayed for good if their leader died. They now show only under
their own key, and a chore retires those that no request awaits and no adoption names. A key derived from the request would let a retry
use the first attempt, but would not help when nobody retries.

## Left open

A pipeline's first run with an index, queued behind its last run without one, is refused at its turn. Submitting it again adopts that
run and publishes. Adopting at the turn would have it wait for a run that may be queued behind it.
