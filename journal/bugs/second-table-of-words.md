# A second table of words was billed as records

**Found by** a reviewer (a model).

**How it showed.** `Depot,Manager` below `Acme,Kiel` and a blank line became a record.

**Cause.** `SecondTable` also wanted the line to differ in style from the records above it.

**Fix.** That condition is gone. A line of words in the style of the header, below a lone blank line, is refused.

**Test.** `CsvEndLinesTest.wordsInTheHeadersStyleBelowABlankLineNeedADeclaration`.

**Cost.** A table of words alone with a blank line between its groups now needs `only_records = true`. The bytes are the same for both meanings.
