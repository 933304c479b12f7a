# Values that the sample did not show were merged or misordered

The report of spellings is superseded by a grouping; see [input-declared-or-equal](../input-declared-or-equal.md).

**Found by** independent testers (models), but for the first, which the manual admitted.

| It showed as | Cause | Fix | Case |
|---|---|---|---|
| The tariffs `1.1` and `1.10` were one group | The second stood beyond the sample | If the pipeline groups or matches by such a column, each number may have one spelling only (`Unsampled`) | `csv-beyond-the-sample` |
| Revision 9 beat 10 | The column was empty in the sample, and so text | If the pipeline orders it, its first number fails the run | The same |
| `max` gave 9.99 over 1234.05 | `12.5` beside `12.50` made the column codes, which may be ordered | It is text that holds numbers, which may not | `csv-two-spellings` |
| A depot's times in UTC fell on the wrong day | Other files made the column a `TIMESTAMP`, which dropped the `Z` | Such a value is converted to the run's zone | `csv-zones` |
| `America/Lima` did not fit a `TIMESTAMPTZ` | `Am` was taken for AM | Not before the rest of a zone's name | The same |

**What lost.** Refusing at admission whenever such a column is grouped or ordered: `GROUP BY vat_rate` and `max(note)` are ordinary. Making `12.5` and `12.50` a number if the column also has
`0.2`: that would merge codes that are now kept apart.

**Cost.** Scans make a text of each value of such a column.

## A price with fewer decimals was refused

**Found by** an independent tester (a model): `SELECT DISTINCT *` failed at `12.5` beyond a sample of `19.99` and `24.95`, which 0.5.0 had read.

**Cause.** No scan knew what the others met, so only one of `12.5` and `12.50` could pass. Letting the shorter pass would have refused the other kind of writer.

**Fix.** Scans report the spellings that they meet (`Spellings`), and the commit fails only if a number has two. `reckon reference` compares them too. The case is `csv-spellings-beyond-the-sample`.

**What went wrong.** An independent tester (a model) joined `1.10` with a table of the texts `1.1` and `1.10`, which no scan reports, and was billed twice. An odd spelling now passes only in a column
that is matched with nothing but itself: not joined, compared, united or passed through a formula. No release had that bug.

**Cost.** A task reports up to 1,000 usual and 1,000 odd spellings. Beyond that an odd one still fails the run, and does so at its end. A column with so many values is seldom watched, since its sample shows amounts.

## A statement that runs whole merged codes

**Found by** an independent tester (a model): with `USING SAMPLE`, `1.1` and `1.10` were one group. **Cause.** Nothing looked for the keys of such a statement.

**Fix.** `OrderedTexts.keysIn` follows plain columns to the groups, partitions and distinct values of DuckDB's plan. Watching every column that it reads would have refused plain sums.

**What stays.** Its joins, comparisons and computed keys are not followed, which was not tried. `KnownInputIssuesTest.aSecondSpellingFailsAStatementThatRunsWhole` has both.
