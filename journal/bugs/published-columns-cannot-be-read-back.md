# A run published columns that could not be read back

- **Found by** a developer (a model), while testing `diff`.
- **How it showed.** A table with the columns `Ä` and `ä` was published. `diff`, later nights and the catalog then refused it.
- **Cause.** DuckDB tells repeated names apart only by the letters A to Z. Scans and Iceberg's readers ignore the case of all letters.
- **Fix.** Such an output is refused when the pipeline is bound. A view may still have both.
- **What lost.** Scans could fold names as DuckDB does. Then `Gebühr` and `GEBÜHR` of two depots would become two columns, each half NULL under `union_by_name`.
- **Test.** `DifferencesTest.columnsThatCouldNotBeReadBackAreNotPublished`
