# A published bare NULL was an INTEGER, whatever its reader declared

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** A night published `NULL AS code`. Its reader declared `VARCHAR`, and `coalesce(code, '0040')` gave 40. Once a later night had dates in such a column, every reader of both failed.

**Cause.** DuckDB stores a bare `NULL` as an INTEGER, and `columns` gave types only while there was no file.

**Fix.** `PublishedSources` takes the type from an INTEGER that the reader declares otherwise, unless some night has bounds for it, and so values.
The other nights' type then holds, or else the declared one. A scan casts any value that it meets after all, exactly or not at all.

| Option | Verdict |
|---|---|
| Every declared type wins | A reader that declares `BIGINT` or `VARCHAR` over real integers would change its results. |
| Publish the column without a type | It changes a stored format, and mends no night that is there. |
| Ask only the newest night (6d701bff) | A tester (a model) showed that one night of NULLs then retyped real integers: the greatest of 9 and 10 became `'9'`, and 700 had to fit another night's `DECIMAL(2,1)`. |

**Cost.** While no night has a value in such a column, its reader opens the manifests of all nights that store it so. Manifests have no bounds inside lists and structs, so an INTEGER there always takes a declared type that is no number.

**Tests.** `ColumnOrderTest.aBareNullIsReadAsItsReaderDeclares` and `olderIntegersAreKeptBesideANightOfNulls`, and `ReferenceRunTest.aBareNullIsReadAsItsReaderDeclares`.
