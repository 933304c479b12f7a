# Reporting every failing check

A night with three failing checks showed one, and which one depended on a race: each check raised an error in its own task, and the first failed task ended the run.

| Option | Verdict |
|---|---|
| Let the scheduler carry on after a check's error, and collect the errors | It would need a new state of a task, in the protocol and in what a new leader learns. The reference run would need a second implementation. |
| **Each check becomes a hidden table of at most one sentence, and one last check raises them all** | It is only SQL, so the engine and the reference run share it, and the message is the same after any fault. |

The price is that a failing check no longer ends a run early, and that another statement's error can now come first. The reference run, which goes in order, still reports the checks that stand before such an error. A call of `error` still ends the run at once.

The ledger keeps 4,000 characters of an error. So the counts of all checks come before any row, and a row is cut at 500 characters.
The two rows are the least and the greatest as text. `min(row, 5)` would show more, but it has no partial form, so a check that found a billion rows would send them all to one task.

## When another error comes first

That price was too high. The usual check says "no amount is text", and the next statement casts the amounts. On a cluster the cast won, and the check that explained it was never shown.

| Option | Verdict |
|---|---|
| Make every table wait for the checks | A barrier and a second scan on every sound night. |
| Let the scheduler finish the stages that do not depend on the failed one | The check and the cast usually share a scan, and so a task. |
| **After an error in the data, revise the run to a plan of its checks alone** | Chosen. A sound night pays nothing, and the plan is in the ledger, so it outlived a killed leader when we tried that. |

A check may itself read the broken statement. Then the run halves its way to the longest start of the list that can be computed: at most six plans for 30 checks. Such a plan never commits.
If all checks can be computed, only they are reported, so the message does not depend on which failure came first. A failing run with checks now keeps its turn for as long as they take.
