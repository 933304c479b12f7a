# A watch regroups the same rows at every pass

**Who found it.** An independent tester (a model), before the release.

**How it showed.** An idle `prepare --watch` stored another regrouped copy of the night at every pass, if its filter tested a wide column that nothing else read.

**The cause.** A lot is sized by its files' stored rows, which have every column of the filter. But a bundle was judged to be outgrown by its own bytes, which have only the columns of the exchange. One that was under a quarter of its lot was always due again.

**The fix.** Both are measured by the files' stored rows. It costs nothing.

**The test** is `RegroupedRowsTest.rowsThatShrinkWhenTheyAreRegroupedAreRegroupedOnce`.
