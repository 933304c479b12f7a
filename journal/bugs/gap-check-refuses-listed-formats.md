# The check for gaps refused ordinary formats

The list of forms is superseded by [gaps-judged-by-data](../gaps-judged-by-data.md).

- **Found by** an independent tester (a model) of that fix.
- **How it showed.** Ten formats that 0.4.0 published failed, among them `printf('%.6d', n)`, `10 * n + n % 7` and a `replace` that puts in the year. Cuts such as `substr('2027-' || ..., 3)` failed only for the numbers 2, 20 and 202.
- **Cause.** [The new forms](gap-hidden-by-digits.md) were too narrow, and a cut had to keep every occurrence of the number's digits.
- **Fix.** The formats, the order of factors and placeholders are known. A cut also keeps a number that stands there with a zero before it and no digit after it.
- **Test.** `ShownNumbersTest.ordinaryFormsKeepTheNumber`, and four more forms that must fail

That last rule reads digits: a number that is cut off passes if a date beside it ends alike. The run passes only if that holds for every number that was cut.
