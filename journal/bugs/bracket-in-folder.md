# A folder with `[`, `*` or `?` in its name could not be read

- **Found by** an independent tester (a model); the same in `reference` and `compare` by a developer (a model), through a test's folder name.
- **How it showed.** A Parquet file with a list in `night [final]` failed with DuckDB's Permission Error.
- **Cause.** Paths are escaped for DuckDB's glob, and it holds the escaped text against the allowed folders before it expands it.
- **Fix.** `Databases` allows each folder in both spellings.
- **Test.** `CommandsTest.anInputFolderMayHaveTheCharactersOfAPattern`
