Superseded by [billing once by declaration](../billed-once.md).

# Corrections let rows be billed twice, or not at all

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| The `--again` of a correction with a new date also billed a late depot's file twice | Under another date, the same rows were only a doubt | A repeated file and the same rows count as sure |
| A further correction under the night's own date passed without `--replaces` | A run that was replaced under another date no longer counted | It does if its replacement has the events of that day |
| A file that a correction had taken out was refused on its own night, with the advice to remove it | The replaced run counted with all its files | Not if the ids that they share are all gone from its replacement. Where the samples miss them, the refusal says what to do |
| A correction took out a shipment that the next night had left out, unwarned, if most customers had one shipment | The customer was a second id, and had to be lacking too | The ids with the most values suffice |
| The same, if the next export repeated the night under a new date | No whole row was shared, so the ids seemed to start again | Rows are compared without their times too |

**What is left.** A shipment that stays in the corrected files, and now fails a filter after the dedup, is not missed by the samples, which are of the input. To warn whenever a shared row changes would refuse every correction of an amount.

**Test.** `ReplacingTest.aCorrectionUnderANewDateLetsNoLateFileAndNoFurtherCorrectionBeBilledTwice` and the two before it. `UndecidableNightsTest.aCorrectionSaysThatItNoLongerBillsARowWhichItsFilesStillHave` is expected to fail.
