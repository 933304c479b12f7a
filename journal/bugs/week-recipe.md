# The week's recipe left wrong amounts standing, and stopped at an odd id

**Found by** an independent tester (a model).

**How it showed.** Correcting a night of two keys corrected one. A shipment `0123` made `billed` a table of text, which no later night could read. A holiday's empty files were refused.

**Cause.** A replacement corrects only what its key billed, which the page did not say. The recipe declared one column.

**Fix.** The recipe declares its columns, fails on a shipment without an id or amount, lists in `differing` what other keys billed at another amount, and shows the second replacement.

**Test.** `WeekTest`.
