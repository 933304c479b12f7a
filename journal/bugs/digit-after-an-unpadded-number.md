# A digit after a trimmed or too narrowly padded number passed the check for gaps

The list of forms is superseded by [gaps-judged-by-data](../gaps-judged-by-data.md).

- **Found by** an independent tester (a model) of [the last fix](forms-that-still-pass.md).
- **How it showed.** `trim(n::VARCHAR) || '5'` and `printf('%01d5', n)` were published with exit 0. Of 25 forms of that kind that a developer (a model) then wrote, 24 passed. One was `no || k` with `no` from an earlier view, where invoices 1 and 11 can get one text.
- **Cause.** `Spelling` took one formula apart. Whatever it could not take apart was trusted, and so was any width, even one that the number had outgrown.
- **Fix.** One rule, in each row: a number ends at anything but a digit, at check digits made from it, or at a fixed width that it fits. The last two are marks in the number's tag, so they travel through views, branches and lists. A function that takes out padding removes the mark, and one that takes out separators must leave an end. Nested formulas are no longer taken apart.
- **Test.** `ShownNumbersTest`. Twenty new forms there must pass, and check digits from an earlier view now do.
- **Cost.** `printf('%03d%d', n, k)` fails from number 1000 on, as `lpad` always did. Forms with digits after the number now need the check's join, unless an output has the plain number.

A width kept in the plan lost on paper: branches of a `CASE` can differ, and whether a number fits is known only in its row.

Whether an unmarked number ends its text is still read from its digits. So `no || '5'` passes for number 7 if `no` is `'2027-' || n` from an earlier view. The run passes only if that holds for all of its numbers.
A formula on the number counts as its check digits unless [it is constant arithmetic](constant-passes-for-check-digits.md).

## What the fix refused at first

An independent tester (a model) found four sound forms that 0.6.0 had published.

- `('0104' || lpad(n, 5, '0') || depot)::BIGINT` failed from January to September: any lost leading zero counted as the number's padding. A third mark now says that other digits stand before that.
- `printf('%06d%*.2f', ...)` failed, since the later field was formatted alone without its width.
- Padding by `CASE`, or by `substr` from a place that is made from the number, now counts as a fixed width. Nothing checks that the number fits that one.

It also found that 200,000 letters made by 20 nested `replace` took 66 s instead of 3. The text was searched after each placeholder, and now only once it is finished.
