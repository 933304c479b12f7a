Superseded by [billing once by declaration](../billed-once.md).

# A window on the date of billing let the same file be billed again

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A pipeline wrote `getvariable('day') AS billed_on`, and left out what it had billed in the last seven days. Ten days later it billed the
very same file again, with exit 0.

**Cause.** `BilledAgain` compared all columns that the lookup tests, and `billed_on` is new each night.

**Why it cannot be decided.** A list of subscriptions with an id, a start date and a fee, under the same SQL, has the same shape, and is due again.

**Fix.** A second hidden output leaves out of the comparison the constant columns that only bound a window. A row there refuses the run, unless a standing run
that leaves out the same tables had such rows too. So fees need `--again` once. The check now runs under `--again` as well, to record that (`Night.repeats`).

**What lost.** To look for the precedent in the earlier tables, as a key with two dates. It needs no stored field, but monthly fees that are kept for 45 days would
have been refused every month.

**Cost.** One refusal for each pipeline of recurring fees, also after the upgrade. A second join for such windows, which was not timed. After that `--again`,
this check no longer guards that pipeline.

**Test.** `LeavingOutTest.aRowThatIsBilledAgainOnceItsBillIsOutOfTheWindowNeedsAgainOnce`. It replaces `butAFeeIsDueAgainOnceItsBillIsOutOfTheWindow`, which asserted that the second run passes.
