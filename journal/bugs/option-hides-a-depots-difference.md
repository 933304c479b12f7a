# An option or a guard passed over what one depot did otherwise

**Found by** independent testers (models). Each published wrong rows with exit 0.

| It showed as | Cause | Fix |
|---|---|---|
| Under `skip`, a depot without its title had its columns swapped | The passed header was compared only with other passed ones | It is compared with the declared order, unless `header = false` asks for positions |
| Under `skip`, a depot's first record was lost | One with a gap or only dates was taken for no record, and headers that were read did not count | Both do |
| Under `store_rejects`, records below a foreign or reordered header were swapped | The header was one reject | It fails the run |
| Under `store_rejects`, 500 records were one reject | A stray quote or line ending joins lines | A reject with over two lines that look like records fails the run |
| A last line such as `Average,,7` was billed at some lengths of a file | Only the last window was examined | A short window keeps the lines before it |
| A Hudi partition, or a link into a Delta table, was read with old files | Logs were sought above `key=value` names only, and not where links lead | Hudi's is sought four levels up, and all along a link's target |
| A file that grew was billed short if its machine was down | No answer passed for no change | The commit waits for a holder, and then fails. A listed size spares that. |
| A listed `b.CSV` went unbilled under `*.csv` | It passed for a marker | A near miss is refused |

**Tests.** `CsvChecksTest.noOptionPassesOverWhatADepotDoesOtherwise`, `CsvEndLinesTest`, `FoldersTest`, `InputFilesTest`.
