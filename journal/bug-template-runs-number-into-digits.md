# A filled template can run a number into other digits

**Found by** an independent tester (a model). **Open;** no fix was tried. 0.6.0 refused both forms.

**How it showed.** `'Invoice {no}{depot}, ref {ref}'` passed the check for gaps once `{ref}` held `uuid()`. So did constant zeros in a placeholder after a padded number.

**Cause.** A template is searched once, when it is filled, since a search at each step made a letter of 20 placeholders 25 times slower. A random value cannot be computed a second time,
so then it is not searched at all (`ShownNumbers.inTemplate`). `NumberTags.notJoined` trusts a width even before zeros.

**Test.** `SqlLimitsTest.otherDigitsAfterANumberAreAGap`, expected to fail.

The same tester found that a collation inside a struct is followed, where DuckDB 1.5.1 ignores it. That is in the manual's differences and in `SqlLimitsTest`.
