# A filled template could run a number into other digits

The list of forms is superseded by [gaps-judged-by-data](../gaps-judged-by-data.md).

- **Found by** an independent tester (a model). 0.6.0 refused both forms, and 0.7.0 published them.
- **How it showed.** `'Invoice {no}{depot}, ref {ref}'` passed the check for gaps once `{ref}` held `uuid()`. So did constant zeros in a placeholder after a padded number.
  A developer (a model) then found that `{no}{depot}` also passed if any other placeholder was made from the number, and that a sound letter was refused if `uuid()` was filled in before the number.
- **Cause.** A template is searched once, when it is filled, since a search at each step made a letter of 20 placeholders 25 times slower. A random value cannot be computed a second time,
  so then it was not searched at all. The finished text does not show where a padded number ends, so its width was trusted even before zeros. Check digits counted wherever they stood.
- **Fix.** `IsolateChoices` draws a template's random values in a step before it, so they are columns like any other. If a value is empty, starts with a zero or is a second one made from the number,
  the template is filled once more with a seam before each value. That shows what follows the number.
- **Test.** `ShownNumbersTest`: eight of nine new templates passed wrongly before, and three of five in `aTemplateMayHaveARandomValue` were refused.
- **Cost.** Where two of its values touch, such a template is filled three times instead of twice. One with a random value now costs what one with a column does: 200,000 letters of
  60 placeholders take 17 s instead of 9. With 20 placeholders for the number and 20 for `uuid()`, the check ran out of 99 MiB. An output with the plain number spares all of that.

The first version hid every value that is no constant, and with it the placeholders of a body that is put into a layout. An independent tester (a model) found that `{no}{check}` in such a body was refused.
A value that has placeholders is now kept, and one that is empty parts no number from its check digits.

A constant in place of the random value lost on paper: a digit would refuse `'-' || uuid()`, and a letter would pass `uuid()` itself.

The same tester found that a collation inside a struct is followed, where DuckDB 1.5.1 ignores it. That is in the manual's differences and in `SqlLimitsTest`.
