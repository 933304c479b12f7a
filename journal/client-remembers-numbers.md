# The client remembers its last numbers

## The problem

Three slips gave out invoice numbers twice under default settings, each with exit code 0.

| Slip | What was published |
|---|---|
| Ledger and warehouse are restored from Monday's backup | Wednesday got Tuesday's 4 to 6 |
| Coordinators are set up afresh, with new credentials, on an empty mount | Tuesday got Monday's 1 |
| `--cluster` is forgotten once | The private cluster published Monday again, from 1 |

In each, the cluster has the same bytes as a sound one, so [only a witness outside can help](limits-of-the-ledger.md). `--last-seen` was that witness, but an option protects only those who foresee the slip.
That entry decided against a note in the user's folder, since a fresh container has none. That was a wrong guess: it left everybody unguarded in order to be even.

## What was chosen

`run` notes the last numbers of each published run (`Notes`), and gives them as `--last-seen` (`Witness`). The ledger's rule is unchanged, and still judges at admission, at the turn and at the commit.

| Question | Chosen | What lost, and why |
|---|---|---|
| What names a cluster? | Its warehouse's id, and each address by which it was named | A folder's path would refuse a toy cluster that was deleted and made again. The id alone misses a new installation. Addresses alone miss a restore on new machines. One name for the whole list would change with its order. A local cluster's token would miss a backup that is recovered in a new folder. |
| How does the client learn the id? | `GET /v1/series`, one small request before the submission | `/v1/status` reads every run. `identity.json` may lie in S3, whose classes are not on the client's short class path. |
| Which numbers are sent? | Those that the cluster has not reached, and the latest | The ledger stores them with each run, so sending all would grow with the square of the nights if each day has a new series. Sending only the latest sees every rollback, but after one `series advance` the other series would repeat. Judging in the client alone would miss a restore while it waits, and would hide that a ledger first needs `recover`. |
| Does `--last-seen` override a note? | The higher counts | A lower value would pass once, and the note would refuse the next night. |
| Repeats and trials | Never refused, and no note goes back | Neither draws a real number. |
| Several clients, and crashes | A lock for writers, and a synced draft that is renamed | One empty file for each number needs no lock, but a series' name is any text. |
| The note cannot be written | A warning | The run is published by then, and a failure would invite a second one. |
| The note is damaged | A refusal that names it | Taking it for none would drop the guard without a word. |

The private cluster is refused while another has a note, unless it has published itself, since some users mean both. That exception would let anyone who once tried Reckon without a cluster bill a night again.
So even then the latest key of each other cluster is refused. A local cluster whose folder is gone does not count. Only `run` is refused, because no other command draws numbers.

The notes' names come from one method, `Witness.namesOf`, so that they can go by project too.

## What nearly went wrong

- The launcher's rehearsal and `reckon bench` call `run`. They would have left notes in every user's folder, so both now have a data folder of their own.
- A note can hide a cluster's own fault from a test. So each command of the acceptance tests gets an empty data folder unless the test gives one, and the fault tests are as strict as before.

## What is left

If every witness is lost too, nothing can tell. A client knows only the runs that it saw end, so another client's later numbers are not guarded by it.
The HTTP API has no notes; its callers give `last_seen`.
