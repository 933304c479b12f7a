Superseded by [billing once by declaration](../billed-once.md).

# A window on a table of all rows seen was not checked

**Found by** an independent tester (a model), and shown to be decidable by an independent checker (a model).

**How it showed.** A pipeline published all of a night's rows as `met`, and left out those of earlier `met` tables within a window of dates. Rows outside the window were billed again, with exit 0.

**Cause.** The check compared a table only with its own earlier ones, and `met` repeats rows whether they are billed or not.

**Fix.** If the looked-up table is not itself thinned out, the numbered tables are compared with its rows outside the window. A numbered table that shows the window's date proves the miss.
One that shows only the key may be of fees, so it is refused until `--again` has been given once.

**Wrong guess.** That the check would have to read the earlier numbered tables, which the pipeline does not. The pipeline itself takes a seen row for billed, so its own source is enough.
And not every thinned table will do: one that lists the rows too old to bill repeats them rightly.

**Left.** A pipeline whose numbered tables do not have the key under its name, as with one invoice for each customer, or print the window's date as text (`UndecidableLookupsTest`). The check would have to follow the key to the rows below the aggregate, past filters that may drop them.

**Test.** `LeavingOutTest.aWindowOnATableOfAllRowsSeenIsCheckedByTheNumberedRows`, which failed before, and `.butNotByRowsThatAreTooOldToBeBilled`.
