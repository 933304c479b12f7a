# An Iceberg table was refused once a struct's date had become nanoseconds

**Found by** an independent tester (a model).

**How it showed.** Every file from before the promotion was refused.

**Cause.** Nothing fits `TIMESTAMP_NS` when files are widened, since it ends in 2262. A table's fields were judged by the same rule.

**Fix.** In a table, a time fits nanoseconds value by value.

**Cost.** None.

**Test.** `WideningTest`
