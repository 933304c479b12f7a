Superseded by [billing once by declaration](../billed-once.md).

# A change in another source than the events billed them twice

**Found by** an independent tester (a model).

**How it showed.** A late depot with a reader of its own, `tariff = 2027` for `2026`, or one corrected rate in a published table.

**Cause.** Each made the largest source look new, and nothing else was looked at.

**Fix.** Readers with the same columns are one source. A table that keeps its keys is as new as the source that looks them up.

**Test.** `DoubtsTest.depotsWithAReaderEachAreOneSource`, `anotherTariffInTheSqlMakesNoOtherNight`, `oneCorrectedRateInAPublishedTableMakesNoOtherNight`.
