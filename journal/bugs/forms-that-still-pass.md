# Digits after a number passed the check for gaps, and a text in `coalesce` was rounded

The list of forms is superseded by [gaps-judged-by-data](../gaps-judged-by-data.md).

Found by an independent tester (a model), as leads.

## `printf('%d0', n)`

It passed, though `n || '0'` failed: only that one spelling of a product was known. `Spelling` now takes a text apart through `||`, `concat`, `printf`, `format`
and `replace`, and looks at what follows the number. Digits there make another number, unless they are made from it, or its width is fixed and they are not a constant of zeros.

A rule that reads only the finished text was tried on paper and lost: a check digit of 0 looks like an appended zero. So a text that was made in an earlier view is only
held to the rule on zeros.

Cost: `n || k` fails if `k` starts with a digit, also if `k` is a check digit from an earlier view. Pad the number, or publish it plain as well.

`rtrim(string_agg(n))` searched the whole text once for each number. A function that keeps all digits now keeps all numbers, without a search.

Tests: `ShownNumbersTest`.

## `coalesce(n, '2.60')`

It gave 3, as in DuckDB, and `greatest` rounded a variable in the same way. Only the casts of comparisons and arithmetic were guarded. Trying 45 forms showed that DuckDB converts a bare string anywhere, but a text column
only in comparisons and searches, in the default of `lag`, `lead` and `list_resize`, in a frame's offset, and in the later branch of a recursive CTE.
`CutConstants` now judges every cast of a bare string, and `ComparedTexts` guards those other places.

Cost: `date_diff('day', d, '2027-01-04 10:00')` is refused for a DATE `d`, since DuckDB reads the string as a DATE; with `'hour'` that gave a wrong answer.

Tests: `ComparedTextsTest`.

## What the fix refused at first

A later tester found that `lpad(n, 6, '0') || '0' || depot` and `(2027000000 + n) || depot` failed. The start of a chain of `||` was judged alone, and a sum
was not known to fix a width. Both pass again.
