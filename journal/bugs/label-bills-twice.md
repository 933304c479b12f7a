Superseded by [billing once by declaration](../billed-once.md).

# A label switched the guard off

**Found by** the known issues of 0.5.0 (F11, F90).

**How it showed.** The same files drew numbers again with `operator=bob` for `operator=ann`, with Tuesday's date on Monday's folder, with a later `until` that passed the same rows, and under a renamed series.

**Cause.** Any other value of a variable ended the comparison before the rows were looked at. Only runs that shared a series were compared.

**Fix.** The same rows outweigh another value, once: the doubt is dropped where such rows were billed before for other values of the same variables, as fixed fees are.
Samples are taken in the scan, so they cannot show what a filter after a dedup passes. `FilterConstants` hashes the constants of such filters, and if those differ the variable counts as before.
That is why the settlement still runs day by day over one folder. A run is also compared with one whose key it continues and whose table it writes, until its series is given `--again`.

The first form asked that all sources be the same. In 3 of 70 random weeks, yesterday's files then passed under a printed date, with new rates or one more column.
Unchanged events that are dated the other run's day now suffice. [CSV needed more](printed-date-bills-twice.md).

**What lost.** To compare all series, or all runs over one folder: a trial beside the live book, or statements beside invoices, read the same files every night, and
the testers' own controls do so. To refuse whatever the plan: the second night of the settlement over a growing folder would have been refused.

**Cost.** One `--again` for a pipeline of fixed fees, and none if two of its runs were published before the upgrade. Runs for other values are now compared too, in the leader's memory: 0.4 s against 3,650 runs with one small sample each, on a busy machine. Real samples are larger.
The fault tests billed one input under many labels, so their pipelines now test their rows with the night's name.

**Test.** `LabelsTest`, `DoubtsTest.anotherSeriesUnderAKeyThatContinuesTheNightsNeedsAgainOnce`, `WeeksTest`.

## Bounds

**Found by** the known issues of 0.6.0, and an independent tester (a model).

**How it showed.** A later `until` in a filter after a dedup or a join billed the same rows again. So did another label beside an edit such as `HAVING sum(amount) > 0`.

**Fix.** Where one bound moves alone, the rows of one night are among the other's, so no sample is needed. `FilterConstants` hashes lower bounds, upper bounds and the rest apart.
A lower bound still counts if the input has grown, since a watermark over a growing folder bills only what is new. The old hashes keep their recipes, for comparison with nights of 0.6.0.

**What is left.** A bound inside a function, `<>`, a window that moves at both ends and overlaps, and an edit that adds any other constant to an unsampled filter. A sample of the rows that reach the
numbering would show those. It would change the plan of every pipeline, and was not built.

**Cost.** A night has one more field, so the coordinators' release number rises. Fees for all contracts that began by `month` need `--again` once, as other fixed fees do.

**Test.** `LabelsTest.aBoundThatMovesAloneMakesNoOtherNightWhereNoSampleShowsIt`.
