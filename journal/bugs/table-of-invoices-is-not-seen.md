# A run failed for a repeated number, though its invoices had each once

An independent tester (a model) found it in the new check of joins, before 0.19.0 was released. The pipeline published its invoices, and their payments from another file. It failed with the advice to publish the invoices in a table of their own. 0.18.0 ran it.

**Cause.** The invoices were summed from their lines, joined with a count of those, or put together by a union. Each made them lines for the check, which counted no lines.

**Fix.** Such a table vouches for a number if it has a sum and that number stands in it once. Without the sum, the only line of a customer would excuse two invoices. It can fail no run, and is not asked where a joined table has the totals.

**Cost.** One more grouping for each such table, in a pipeline whose numbers are counted anyway. It was not timed.

**Test.** `RepeatedNumbersTest.aTableOfInvoicesLetsAnotherRepeatTheirNumbersHoweverItIsMade`, and the two after it. The failure was seen on a cluster and, for the first form, as an expected failure.
