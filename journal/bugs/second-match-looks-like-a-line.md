# A second match passed where it looked like a line

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** A customer with two addresses got two invoices with one number, if the numbered rows had first been joined with their orders and grouped again, or had gone through a union. So it did if the addresses had only chosen the orders, by `IN`.

**Cause.** [The check](join-gives-two-invoices-one-number.md) knew three states, and rows that were once lines stayed lines. Any input that the numbered rows had read gave lines.

**Fix.** `Copies` keeps the columns in which the lines of one number cannot differ. A group or a first row by those is one row again, and its sums are totals. A join on a key that is unique copies nothing.
A union adds its branch to the number's tag, so postings of both signs pass and a second match of either fails. Only input that was summed into the numbered rows gives lines.

Counting at run time whether a number stood alone before the join was the first idea. It would refuse a customer with one order of two items. Following the sums' arguments back to their files would have refused `sum(rate.price)` over shipments, whose lines give no argument.

**What stays.** A joined table without a total passes if another has each number once. Its plan is that of letters to each address, which are sound, so no rule can tell. Addresses that were joined before the sum, or with the lines, also give lines.

**Cost.** One more grouping of the numbers after a union, in a pipeline that has such a join. It was not timed, and the settlement has none. Lines from a file that was only looked up may no longer repeat their invoice's total.

**Test.** `RepeatedNumbersTest.aSecondMatchFailsTheRunThoughItLooksLikeLines`, and the two after it.
