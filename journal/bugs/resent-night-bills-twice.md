Superseded by [billing once by declaration](../billed-once.md).

# A resent or corrected night was billed twice

**Found by** an independent tester (a model).

**How it showed.** The same shipments drew new numbers after a fresh `exported_at`, `TRUE` for `true`, another `batch=` folder, corrected amounts,
`nullstr = 'NA'`, or, for a large night, another `--time-zone`.

**Cause.** "No whole row in common" was final, though the files, the ids or all that the pipeline read were the same.

**Fix.** [One rule](../same-night.md): signs of the same rows come first, and only new ids or values show another night. Ids are sampled whether or not they are read,
and files for sources of every size.

**Test.** `DoubtsTest.aResendOrACorrectionIsRefusedByItsIds`, `WeeksTest`.
