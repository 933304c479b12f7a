# The notes count only in the lineage that they were compared with

## The problem

[The client's notes](client-remembers-numbers.md) were checked in two steps: a question for the warehouse's id and the series, and then a submission with the numbers that the client chose by that answer.
[A recovery between the two](bugs/night-that-waited-for-recover-passed-the-notes.md) made the answer worthless, and nothing noticed.

## Options

| Option | Why not |
|---|---|
| Answer the question with 503 while the ledger may be behind | It narrows the window, but a recovery can still come after the answer. And a night with a deadline would no longer wait for a warehouse that is away, since the question would give up first. |
| Send all notes, and let the ledger choose | They have up to 100,000 series, and those of other clusters. |
| Name the warehouse's id in the submission | A restore keeps the id, and can lose a project or any series but the one that the client sends. |
| **Name the id, the epoch, the ledger's id and the project** | Chosen. Every recovery raises the epoch, and a rebuilt ledger has a new id. |

The ledger compares that text in the decision that would admit a new run. If it differs, nothing is recorded, the API answers 412, and the client asks and submits again.
A client that was told nothing names a lineage that no ledger has. The repeat of a key's run is never turned back, since it draws no number.

A ledger that is restored together with its warehouse, and never recovered, keeps its lineage. For that the client still sends the number that moved last.

## The seeded backups

`BackupStoriesTest` tells a story of nights, corrections, retirements and a move into a project on real processes, and notes what each step wrote and deleted.
A backup then visits the folders in the order of their names or against it, at seeded moments inside those steps. The operator runs `recover`, and after that only what refusals print.
