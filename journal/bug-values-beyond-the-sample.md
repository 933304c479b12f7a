# Values that the sample did not show were merged or misordered

**Found by** independent testers (models), but for the first, which the manual admitted.

| It showed as | Cause | Fix | Case |
|---|---|---|---|
| The tariffs `1.1` and `1.10` were one group | The second stood beyond the sample | If the pipeline groups or matches by such a column, its scans let each number pass in one spelling only (`Unsampled`) | `csv-beyond-the-sample` |
| Revision 9 beat 10 | The column was empty in the sample, and so text | If the pipeline orders it, its first number fails the run | The same |
| `max` gave 9.99 over 1234.05 | `12.5` beside `12.50` made the column codes, which may be ordered | It is text that holds numbers, which may not | `csv-two-spellings` |
| A depot's times in UTC fell on the wrong day | Other files made the column a `TIMESTAMP`, which dropped the `Z` | Such a value is converted to the run's zone | `csv-zones` |
| `America/Lima` did not fit a `TIMESTAMPTZ` | `Am` was taken for AM | Not before the rest of a zone's name | The same |

**What lost.** Refusing at admission whenever such a column is grouped or ordered: `GROUP BY vat_rate` and `max(note)` are ordinary. Making `12.5` and `12.50` a number if the column also has
`0.2`: that would merge codes that are now kept apart.

**Cost.** Scans make a text of each value of such a column. A rate that one depot writes as `7.5` and another, beyond the sample, as `7.70` needs a declared type to be grouped by.

So does `12.5` beyond a sample of `19.99` and `24.95`, as an independent tester (a model) found. Such a sample fits a writer that pads as well as one that does not, and no scan knows what the others
meet, so only one of `12.5` and `12.50` can pass. Letting the shorter pass would refuse the other writer instead. Scans could report their spellings for the commit to compare; that was not built.
`KnownInputIssuesTest` expects it to fail.
