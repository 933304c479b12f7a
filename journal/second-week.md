# A team's week, played again

What an [outside check](promises-of-0.11.0.md) and a first reader (both models) saw in 0.11.0, and what a week through the commands, HTTP and the page added.
No published row was wrong. The worst finding was a request that asked for a trial and was published.

## A high run behind aged ones

A run that ranks as high only by waiting sends no other back. So a high run that queued behind it waited for the whole of a normal run.
The first mend (d96a552a) let the aged run take the turn if it held up such a run itself. A second reading found the same wait one link further on:
the high run waits for an aged one, that for another aged one, and that for the normal one. 300 random schedules had not met it, and a scripted one did.
Now the rule follows the whole line behind the aged run, in one pass. Letting every aged run take the turn would be simpler, but every fifth normal run would then lose its work with nobody urgent waiting.

| Question | Why it holds | What we ran |
|---|---|---|
| Does an old log give the same state? | [The log holds decisions](ledger-logs-decisions.md), and `Replica` never calls `Turns`. Only logs up to 0.4.0 are judged again, and all their runs are normal. | The stored samples. Clusters of 0.10.0 and 0.11.0 were stopped in that very wait and started under this rule, with the same published runs and numbers. The open runs of 0.11.0 then went low, high, normal. Those of 0.10.0 failed without numbers, as is usual across a change of the plans' format. |
| Can a run starve? | Each later run that passes the oldest counts against it. After five it is first in line, and no rank is above its own. | `PrioritiesTest` with endless arrivals on series that meet in chains, 100 seeds |
| Can something be billed twice? | The rule only chooses when a run is sent back. That still starts a new execution, whose predecessor cannot commit. | That test's numbers. Seeds 0 to 10,000 of the simulator broke nothing, with 200,974 faults, 2,125 preemptions and 7,563 trials. Its nights have about three runs, so they test sending back, and not ageing. |

## Requests during a recovery

A ledger that is behind its warehouse answered 503 on some routes and 422 on others. Worse, it logged the 422 as the outcome of the submission's ticket, so a repeat after the recovery would get it again.

| Option | Verdict |
|---|---|
| Treat it as a lost majority everywhere | Every command would try for 20 s before it named `coordinator recover`, to the very operator who must run that. Not built. |
| 503 with `needs_recovery`, and nothing in the ledger | Chosen. An orchestrator repeats it. The commands stop at once, and `run` exits with 3, since its key may well be published. |

With every disk rolled back, three clients repeated their tickets through the recovery. They got 3,195 answers of 503, then 200 for all 12 runs, and nothing else.

## `status`

It took 0.80 to 0.94 s on quiet cores, and the cluster was not the cause. Without the parser of options, the JSON mapper and the long class path it took 0.45 to 0.47 s.
We took the rest for class loading, but the last class was loaded after half of the time. It asked the coordinators on virtual threads. Those start the JDK's pollers, which sit in native code,
and the JVM waits up to 0.3 s for such threads at its exit. With plain threads it took 0.36 to 0.50 s on a loaded machine, where 0.11.0 took 1.29 to 1.34 s, five times in turn.

## Other mends

| Seen | Now |
|---|---|
| **`POST /v1/runs?dry_run=true` started a real run** | A POST's address takes only `wait` and `ticket`. |
| `output --verify` passed a trial without reading it | It is refused. |
| A trial of a billed night was empty, and looked like any other | `run` lists each table's rows, and the record warns if there are none. Both come from the record, so nothing new is stored. |
| Neither the page nor the text of `status` showed a run's warnings, such as damaged claims | Both do. The warning of a missing index ends once the run is adopted. |
| `status` listed comparisons as trials | It lists them only until they end, under their own name. |
| A field of the wrong type was refused in Java's terms, without its name | "`mounts` must be an object" |
| In a diff, `a` looked like `a` with a space, and NULL like that word | Such texts are quoted. |
| "1 files", "1 of 1 tasks" | `Plural`. The messages with "key(s)" stay, since scripts may match them. |
| The archive's manual linked to a journal that it lacked | It has the journal, and a test follows every link. |

## Tried, and sound

- **`diff` under kills.** Two runs of two million rows: a busy worker was killed twice, the leader three times, and both once. Each time the command went on, and its rows equalled DuckDB's `EXCEPT ALL`.
- **`diff` and `show` on runs of 0.8.0 and 0.10.0,** among themselves and against a new trial, and `show` after `retire`.
- **The process of a statement that runs whole,** while it spilled. It was gone 0.7 s after a cancellation, by the end of a run that missed its deadline, 2.2 s after its worker's SIGKILL, and with a worker that drained.
  No file stayed; where the worker had ended, we looked after its next start. A statement whose only windows are `row_number()` runs in the worker, since that builds no tree.
- **67 variants of a CSV file,** through a mount. None was misread, and each refusal named its cause.
- **Mounts cost little or nothing:** the medians differ by 5% and 0%, and the runs of one kind by more. Seconds of trials in turn on 8 quiet cores, without the first pair. Their tables were equal.

| Input | Under `--input` | Mounted |
|---|---|---|
| The settlement of 40 million events | 1.35, 1.39, 1.26, 1.32, 1.25 | 1.53, 1.46, 1.39, 1.22, 1.28 |
| 3,000 small CSV files | 0.58, 0.44, 0.55, 0.50, 0.41 | 0.54, 0.51, 0.50, 0.47, 0.50 |

## Left

- `diff` cannot see a line that only moves to another invoice, and takes -0.0 for 0.0, as SQL does. It shows 200 characters of a value, so two rows can look alike there.
- Over HTTP only a trial's record says that it is empty, and not the run's own route.
- A wrong method gets 404 and not 405, also `HEAD /healthz`.
- A refused submission's record does not name its submitter.
