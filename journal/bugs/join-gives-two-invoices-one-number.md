# A join after the numbering gave two invoices one number

An independent tester (a model) found it in 0.18.0. A customer had two addresses, and the night exited with 0.

**Cause.** The check of numbers asked only that each shows at least once.

**Fix.** The plainest rule, that some table shows each number once, refuses a pipeline that publishes only lines, and passes one that also publishes the table before the join. Refusing every second match would refuse orders whose items are in another file.
So the number's trail notes what may have copied its row. `unnest`, a union, and a join with constants or with input that went into the numbered rows make lines. After any other join, the published rows are counted: a number must stand alone in each table that has a sum of the numbered row, and otherwise in some table.
Counting at the output lets a pipeline drop the second match itself. A second match still passes where it looks like lines, which [the known issues](../../docs/known-issues.md) list.

**Cost.** One grouping of the numbers, only in a pipeline with such a join. It was not timed. Lines from another file that repeat their invoice's total are refused.

**Test.** `RepeatedNumbersTest`.
