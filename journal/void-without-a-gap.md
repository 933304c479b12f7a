# A void run leaves no gap

## The problem

A run that lost its staged files and its input after its commit could only be made void, and its numbers were then a gap. `LostStagingTest` showed the
next night starting at 3. The numbers could not be returned, since `status` showed them from the commit on, and later runs numbered behind them.

## The rule

A commit only reserves numbers. The series moves, in the logbook and then in the ledger, once the run is visible, and the next run numbers only then.
`void` returns the numbers if no series has counted them and a marker has won the run's place.

| Choice | Option | Verdict |
|---|---|---|
| How numbers return | Move the series back at `void` | Not built. Ledger, logbook and recovery all merge series by their maximum, and each would need an exception. |
| | Move it only at publication | **Chosen.** No stored field is new. A commit of 0.8.0 has moved the series already, so the same rule keeps its numbers. |
| What shows that numbers were seen | The manifest | Not built. If someone deletes the last run's folder and the ledger is lost, that run looks as if it had never been visible. |
| | A second logbook entry | **Chosen.** It costs a numbering run three small reads and one write. |
| What decides between `void` and a late publication | The logbook's entry, and then the marker | Not built. A rename that lands between the two shows a run that is void already, which is a gap again. |
| | The marker, and then the entry | **Chosen.** The place takes one write. If the manifest wins, `void` is refused and the run stays. Any leader that finds a marker finishes the job. |
| The marker in a folder | A folder with a note | Scripts would take it for a run. |
| | A file | **Chosen.** A link creates it only if the name is free, no folder can be renamed onto it, and no glob of tables meets it. |

On S3 the marker has to have the manifest's name. It is a manifest without files, so a program that follows manifests reads no rows and does not fail.
`retire` leaves the same marker. [We had rejected that](ledger-limits.md) because such programs see an empty run, but no published run is empty, so they can tell.
The two places that overwrote a manifest now do so with `If-Match`, or a late one could have replaced a marker.

A ledger that is rebuilt from the warehouse used to call a run without files `missing`, with its numbers used. If no entry has counted them, it now learns the run as
`committed`, and `void` returns them.

## What went wrong

The fault harness's checker now allows numbers only on published runs. In its first runs it caught `status` showing a new series at 0, in the milliseconds between the second
entry and the ledger's note.

## Why three cases keep their numbers

Someone may hold the numbers of a commit of 0.8.0, of a run whose manifest appeared before its files were lost, and of a run whose warehouse was given up with `--accept-loss`.
Returning them could repeat an invoice number, and refusing `void` would stop billing for good. So they stay used, and `status` names them.

## Checked

`VoidRunTest` runs the late write, the manifest that comes first, a leader that dies after its marker, and a rebuilt ledger, in a folder and on MinIO. One cluster was also run by hand:
0.8.0 committed 1 to 2 and lost them, the upgraded cluster kept those and published 3 to 4, then lost and voided 5 to 6, and the next run got 5 to 6.
The simulator checks that no series is ahead of the visible runs. It has no `void`.

## A committed run that loses its files, in 0.17.0

It is made again from its pinned input, with the same numbers. Runs that share a series or an index with it, read it or replace it wait for that, and others pass it. After an upgrade from 0.3.0 or later it is
first planned anew, over the files and earlier runs that it read, so its rows are those of the new release. If that fails,
status says why, and the leader tries again less and less often. Bring the files or the input back, or run `reckon void KEY`.
A void run has billed nothing, so its night can be submitted under a new key. Its own key stays used, and the next run gets its numbers.

Numbers that someone may have seen are never given out again. So a void run keeps its numbers, and `status` names them, if release
0.8.0 or an earlier one committed it, if its manifest had already appeared, or if its warehouse was given up with `--accept-loss`.

## A void that a deposed leader finishes

Seed 540 of the simulator, with `auto stored bucket`, asked a sound ledger to recover. A leader was cut off 6 ms into a `void`, and still reached the warehouse.
Its successor read the logbook before the void's entry was there, and the records after the void's record was. So it saw a void run without an entry, until its next survey 3.5 s later.
A survey that finds the ledger behind now asks whether the logbook still ends where it did, and is taken once more if not. Seeds 300 to 699 passed. That seed no longer has the void, and `OvertakenSurveyTest` scripts the order.
