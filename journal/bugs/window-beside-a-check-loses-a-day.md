Superseded by [billing once by declaration](../billed-once.md).

# Beside a check, the next day was refused, and its advice hid the other day

**Found by** an independent tester (a model).

**How it showed.** `day >= d AND day < d + 1` over a file of several days was refused as a second bill if a check for duplicates read the same file. The advised `--replaces` then took
the other day's bills out of `published/`, with exit 0. `region = 'de'` beside `region <> 'de'` needed `--again` every night.

**Cause.** A source has one sample of all its scans, so the check's rows hid the filter. Only an equality's value was compared instead.

**Fix.** `Conditions` notes which comparisons with constants each source's rows pass on every way to the numbers, and the night keeps them. Two runs whose conditions exclude each other have other events.
Apart from that, `--replaces` of another date needs `--again` whenever a bound moves so that rows may be left behind, unless the samples show that none is. A later end alone leaves none.

**What lost.** To count hidden bounds as other rows: a window of 30 days over yesterday's folder would bill twice. Not to sample the check's scan: of a large source it may be the only one
that reads the id, and nights of earlier releases have its rows.

**Guessed wrongly.** The first form took conditions on any source that another one joins. Rates that the date picks then passed for other events.
So did another version of a dated price list, and rows whose status changed along with the filter, as a second tester showed. Under equal variables, the files must now be the very same, and [be the only source](other-version-of-prices-passes-for-other-events.md).

**What is left.** Beside a check, windows that touch, as with `BETWEEN` on timestamps, need `--again` once. So does a join with unfiltered totals of the same file.

**Cost.** A night has two more fields, with the filters' constants in clear, so the coordinators' release number rises.

**Test.** `PickedRowsTest`.
