# Billing once by declaration: the ledger's part

## The problem

Up to 0.8.0 the ledger judged from [samples](same-night.md) whether a night resembled an earlier one. Each fix added a case, and
the known issues still listed eleven ways to bill twice or not at all, and three ways to refuse a sound night. That list could not
end, since two nights can look alike and differ only in what the user means. So a pipeline now declares a unique index, and
[the rules](../docs/pipelines.md#billing-once) are checked exactly. The commit that removed the guessing deleted 6,781 lines of main code, and
added 1,002.

The options below were weighed by reasoning, and only the chosen ones were built, unless a figure is given.

## Decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| Where is a day's claim? | In the run's record, so the ledger refuses a repeat at admission. | A hidden table, as for ids: each night would need tasks and a file for one row. |
| How does the commit know what the workers compared with? | A plan records one hash of the histories that it read, beside the runs that it saw under `published/`. The turn and the commit compare it. | A list of run ids grows with every night, and misses an adoption, which changes a run's claims under the same id. |
| When is a run judged? | By one class, at admission, at its turn and at its commit. | Only at the commit: a repeated day would cost a night's work. Only at admission: two runs queued for one day both pass, and a series' name can come from the rows. |
| What if claims are adopted or forgotten under a running run? | Its commit is refused, and it can be submitted again. | Putting it back in the queue needs a new way between states, for what takes an operator's command at just that moment. |
| Where are adoptions? | In the logbook first, then in a list of their own in the ledger, ordered by the logbook's epoch and entry. Learning one twice or late changes nothing. | Changing the run's record would make it differ from its manifest, which is written once. |
| What is an exception for a shared series? | "Runs that declare exactly these indexes need not declare that one." | A mark on each run must be renewed after every night. A symmetric pair of sets would let the SQL without an index go on after `adopt --skip`. |
| Which runs does a first declaration adopt by itself? | Those of a series that the pipeline names, and the one that it replaces. If its series are computed, or it has none, those with the very same tables. | All runs with a variable `day`: another pipeline would claim this one's days. Adopting at the commit is exact, but a run with an anti join would have to be done twice. |
| How is an old run's variable known? | A candidate must match the recorded hash: the recorded day or month, or tonight's value. For a key of dates, the recorded day will do. | Recording every variable as text: they can be long or secret, and the record is kept for good. |

Choosing too few runs for adoption is safe, since the commit knows the real series and refuses while any of their runs lacks claims.
A pipeline without numbers is [refused by its tables](claims-under-faults.md). One that takes a new series together with its first index is not.

`retire` still asks for `--forget` if a pipeline reads the run through `published/`, even where an index would catch a second bill:
a roll-up would lose rows, which no index sees. A pipeline that only uses `claimed` needs no such flag.

## Wrong guesses

- **An exception for a series was also applied to replacements.** Monthly fees could then replace a night of freight by a mistyped key, and release
  its shipments. A reviewer (a model) found it by reading. That now takes `--again` too.
- **A queued run was judged at its turn before it was planned again.** Its keys may depend on `claimed`, so only a current plan is judged.
- **A computed series was taken to be any series,** so `index adopt` would list unrelated pipelines' runs. The constant start of its name, as in
  `'INV-' || entity`, narrows that and misses none.
- **Adoption from variables binds only the statements that the index needs.** For a temporary table that part had no output, the binder
  refused it, and the refusal was taken for "not recorded". Only upgrading a real cluster showed it. `IndexOfVariablesTest` has the case.

## Measured

The settlement on 20 million events, with two workers of two slots, on a machine whose load was about 50 on 32 cores. Release 0.8.0 without
the index and `b2fae952` with it ran in turn, 16 times each, on the same DuckDB. Each run replaced the one before, and the first four are left out.

| | 0.8.0 | With the day's index |
|---|---|---|
| Seconds from submit to visible: median (least to most) | 1.98 (1.53 to 2.79) | 1.85 (1.38 to 2.39) |
| Task seconds | 3.54 (2.97 to 5.02) | 3.43 (2.86 to 4.44) |
| Tasks, rounds, log entries | 110, 1, 3 | 110, 1, 3 |
| Manifest | 47 KB | 16 KB |

The new build was the quicker in 11 of the 12 pairs, and in two of the four that are left out. The index and the removal of the samples were not timed apart.

The ledger's own work for one night's three decisions, in one process and without a disk, still grows with the history (two runs each):

| Nights so far | Without an index | With a day and ids | Snapshot with them |
|---|---|---|---|
| 400 | 1 to 3 ms | 6 to 11 ms | 15 KB |
| 2,500 | 6 to 8 ms | 53 to 65 ms | 89 KB |

The indexes are derived from the runs again after each commit, and their histories hashed. Keeping them up to date instead needs no
change of the stored format.
