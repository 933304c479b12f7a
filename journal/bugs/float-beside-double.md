# pyiceberg misfiltered a widened FLOAT

An independent tester (a model) found it. `rate > 0.1` lost a row.

**Cause.** It rounds the value to each file's type.

**Fix.** The table is refused.

**Test.** `ServedTypesCases.bothAreRefusedWithTheCure`.
