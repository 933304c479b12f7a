# The recipe for holding an entity billed `12.345` and `1_0`

An independent tester (a model) found it. The guide read the amount as text and held what `TRY_CAST` made NULL.

**Cause.** A cast rounds and takes SQL's spellings, where the reader refuses both.

**Fix.** The recipe tests the text with a pattern first.

**Cost.** It also holds harmless spellings such as `+5`, which the warning shows.

**Test.** `NamedChecksTest.theRecipeHoldsAnAmountThatACastWouldAlter`.
