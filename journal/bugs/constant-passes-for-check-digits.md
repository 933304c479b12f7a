# A constant formula passed for check digits

The list of forms is superseded by [gaps-judged-by-data](../gaps-judged-by-data.md).

- **Found by** the developer (a model) of [the rule on digits after a number](digit-after-an-unpadded-number.md).
- **How it showed.** `n || (n - n + 5)` published 15, 25, 35, where `n || '5'` fails the check for gaps. So did a miswritten check digit such as `n * 10 + n * 10 % 10`, which is always 0.
- **Cause.** Any formula that read the number counted as made from it.
- **Fix.** The planner tries arithmetic on whole numbers 256 times, each time with two values for the number and one for all else (`Arithmetic`). If the two results never differ, the formula is not made
  from the number. That also holds for a column of an earlier view. A check digit of even one bit is missed with a chance of 2^-256, and a run costs nothing more.
- **Test.** `ShownNumbersTest.anotherValueInItsPlaceIsAGap`: six forms, all published before.

**Still open:** any other function of the number is trusted, as `sign(n)` or `if(n > 0, 5, 6)` are (`SqlLimitsTest`). The planner cannot call DuckDB. Two ways to ask it in the run lost on paper:

| Way | Why not |
|---|---|
| Require that the digits differ among the run's rows | A sound night of one invoice, or of two with the same check digit, would fail. |
| Compute the formula in each row for some other numbers | A sound digit made by a hash is the same for ten of them in one row of 10^10, and a parity in one of 1,000. A formula can also raise or exhaust memory on a number that it never meets. |
