# A depot in `_late/` was not billed

- **Found by** an independent tester (a model).
- **How it showed:** `in/**/*.csv` gave 10.00 for 135.50, where DuckDB reads the file and `in/_late.csv` was refused.
- **Cause:** the search did not enter a folder whose name starts with an underscore. Beside key folders that a filter narrowed, it did not see `_late.csv` either.
- **Fix:** [such folders are searched](../listed-is-billed-or-refused.md#underscores), and a data file in one refuses the run.
- **Cost:** an `_archive/` beside the night is listed, and needs `--exclude` if it holds such files.
- **Tests:** `IncompleteDeliveryTest` and `LeftOutTest`.
