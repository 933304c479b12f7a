# Checks of SQL and Iceberg in 0.13.0

The independent testers' scripts ran on real processes, on `c3629ee2`. All 17 of wrong rows held, and so did the 14 of Iceberg that
need little memory. So did those of a list in a row's `IN` and of omitted changes. The later commits were not put through them again.
Of 200 random pipelines, 153 equalled the reference and 46 another plan. The reference refuses seed 48.

| Script of Iceberg | Test |
|---|---|
| A catalog cut in mid-answer | `RemoteCatalogTest` |
| Old arrays; two columns as one; FLOAT beside DOUBLE; time travel after `retire` | `NamespacesTest`, `ServedTypesCases` |
| Changes that pass over a replacement | `ServedNightsCases` |
| Deletes of a whole partition | `PartitionDeletesCases` |
| A filter on a snapshot; an imported partition value; a closing slash (new); a queued run's catalog; two tables in one folder | `PinnedSnapshotCases` |
| Imported milliseconds; the files' types; Snappy manifests | `ScanCases` |

| Lead | Result |
|---|---|
| Two aliases in a ROLLUP; `'30'::INTERVAL` | A real run does as DuckDB 1.5.1. |
| `error` in a temporary table's order | A real run fails. |
| `levenshtein`, GLOB's `?`, `* SIMILAR TO` | A real run differs as the manual lists. 1.5.1 counts bytes, and matches a part of a name. |
| A missing run makes its namespace answer 503 | It does, if the run was in no snapshot yet. The answer names the run and the cure, and `retire` ended it. Serving the others would omit a night. |
| An input that is a link | `LocationsTest` has it. |
| Retries of an oversized plan | [The scan is bounded now](bugs/table-of-any-size-is-planned.md). |
| A snapshot that expires in mid-scan | `OpenRunCases.filesThatGoBetweenItsTasksFailARunByName` deletes the files under a real run. |
