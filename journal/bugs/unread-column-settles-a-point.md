# An unread month made weights 1,000 times smaller

**Found by** an independent tester (a model).

**How it showed.** Beside semicolons, a column of `01.2027` let `2.000` pass as two. Beside tabs or bars, `1.250` throughout passed without any evidence.

**Cause.** Any text with digits around a point, in any column, showed that the point marks decimals.

**Fix.** `PointEvidence` lets only a valid value of the column itself settle it. Three decimals throughout also pass if the declared type expects them, or if another column has amounts with a point that are no months or times. A column with decimal commas cancels all such evidence.

**Test.** `CsvDoubtsTest.nothingButItsOwnColumnSettlesAPoint` and `threeDecimalsThroughoutNeedADeclaration`.

**What stays.** Beside commas, `1.250` is still a fraction. A sheet that groups by points does not separate by commas, and nearly every file of weights would be refused.

**Cost.** Of 1,200 generated clean nights with 3,660 files, none gave a wrong row, and 25 are newly refused. Each of those has a file with
tabs, bars or semicolons whose only fractions look like `1.250`, and 24 declare no type. Evidence from the night's other files
would spare most, but it is a guess, since one depot may use another spreadsheet than the rest.
