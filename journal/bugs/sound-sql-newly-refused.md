# Two guards of 0.5.0 refused sound SQL

Found by an independent tester (a model). 0.4.0 published both rightly.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A recursive statement that only selected a CSV column with an `n/a` was refused for ordering it as text | A pattern took any `<` in the statement's text for that. It also missed a column that was ordered under another name. | `OrderedTexts` follows each column through DuckDB's plan | `OrderedTextsTest`, `ComparedTextsTest` |
| `day_of(ts) = DATE '2027-01-04'` failed if the macro had overloads | Its text did not parse as one query, so its casts counted as added by DuckDB. The reference left them unguarded. | `MacroBody` splits the overloads | `ComparedTextsTest` |
