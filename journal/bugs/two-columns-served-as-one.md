# Two columns were served as one

An independent tester (a model) found it. They were `Δ` and `δ`.

**Cause.** SQL folds only ASCII letters, and the catalog all.

**Fix.** The table is refused.

**Test.** `ServedTypesCases.bothAreRefusedWithTheCure`.
