# A variable that gave a column's type became SQL

**Found by** an independent tester (a model).

**How it showed.** The value `INTEGER) + CAST(1 AS DOUBLE` in `types` made the column a DOUBLE.

**Cause.** `Types.parse` pasted the text into a cast and bound that.

**Fix.** The query is parsed first. Apart from the cast's type, its syntax tree must equal that of a cast to INTEGER.

**Test.** `DeclaredTypesTest`.
