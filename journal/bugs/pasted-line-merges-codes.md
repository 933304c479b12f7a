# The line for pasting merged tariffs, and made Norway false

**Found by** an independent tester (a model).

**How it showed.** The refusal advised a `DECIMAL` for `1.1` and `1.10`, and a `BOOLEAN` for `NO`.

**Cause.** It took the first type that read every sample.

**Fix.** If fractions have no one padding, two texts such as `1E2` and `100` are one number, or a flag has one value, the line says `'BOOLEAN or VARCHAR'`, which does not run.

**Cost.** The user must delete two words for amounts such as `9.5` beside `12.50`, and for a flag that has one value tonight.

**Test.** `UndeclaredColumnsTest.theAdviceDoesNotTakeCodesForValues`
