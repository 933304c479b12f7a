# Checks of keys and skips in 0.16.0

A tester (a model) who wrote neither tried to break [the rule for keys](the-instant-is-drawn.md) and [the rule for skips](a-pattern-is-a-name.md).

## Skips

The shorter judge let runs pass that 0.15.0 had named. Each could be billed again, and each now has a test.

| History | Cause |
|---|---|
| Skip `night-*`, run the old file again, and begin the index under `fix-1`. | A pattern counted before the first night. |
| The same, by a pipeline that joins an index which already has another's nights | The same. So it is not enough to ask that the index has a night. |
| A restore loses the adoption of a night whose key matches a skip of the pipeline's own past. | Any matching pattern stood in for the lost entry. Now only another pipeline's does. |

A pattern now excuses a later run only once something confirms it: a night of this pipeline, or, before the index's first night, a skip in each direction.

To find more, the old judge and the new one were asked side by side, in 8,000 random lives of eight submissions with adoptions, skips and restores. That made about 107,000 questions.
The count is of lives in which the new judge passed a run that the old one named. The comparison is not kept, since it needs the deleted code.

| What confirms a pattern | Lives | Verdict |
|---|---|---|
| A night that is as like the run as the pipeline is | Not run | Rejected on paper. Two pipelines that share each month's series would be asked every month. |
| That, or a numbered night of the text that the skip was given for | 3 | An edited pipeline passed on the night of its former text. |
| That, if the submission has that text too | 0 | It refused two pipelines that adopt their nights and skip each other before either has run. |
| That, or a skip by the run's own index | 1 | One side's word was enough. |
| That, with a skip in each direction | 0 | Chosen. |

So `fees-2`, which has no index and runs between the skip of `fees-*` and the first night, still needs a second skip. The ledger cannot tell it from the first history above.
Three pipelines that all gain one table still take nine commands. Sparing them needs the comparison of common changes, which has bred a second bill before.

## Keys

51 unsound keys and 28 sound pipelines went through `explain` on a cluster, and the surprising ones through 0.15.0 too. Twelve of them failed for the tester's own SQL or for limits that have nothing to do with keys.

| Finding | In 0.15.0 | Now |
|---|---|---|
| A key with `system.main.now()` or `system.now()` passed, since the mark is a macro and a full name passes it by. | Refused | Refused. The schema is taken off for the marked binding. |
| So did `unnest([system.main.uuid()])`. | Passed | Refused |
| So did `id \|\| txid_current()`, which leaves no call in the plan. | Passed | Refused by its text |
| A key passes with an `EXISTS` or a count over rows that the clock chooses. | Passed | Passes. It is the known case of a clock that chooses rows. |
| `now()` that only filters is refused in a recursive statement, a macro's default or a table function's constant argument. | Not run | Refused, but the message now says how to filter. An earlier view, an argument of the macro, and `unnest(generate_series(...))` in the clause all pass. |
| A sound key is refused beside `uuid()` in a lambda. | Refused | Refused |
| `main.now()` gives a syntax error that names no cause. | The same | The same |

The advised `current_date::TIMESTAMPTZ` keeps a key's values only if its days begin at midnight in the run's zone. `(now() - INTERVAL 6 HOUR)::DATE` needs a variable.

## The changed tests

`NeighboursTest` had dropped `fix-1`, and `AdoptedNightsTest` had asserted the pass. Both are as in 0.15.0 again. The other changed cases of the ledger ask for more refusals than before.
`IndexTest` lost only keys that used to pass. `Office` repeats a run with `again` only if the refusal names another test's run. That can fail a test that expects a refusal, but cannot make it pass.
