# A published bare NULL was an INTEGER, whatever its reader declared

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** A night published `NULL AS code`. Its reader declared `VARCHAR`, and `coalesce(code, '0040')` gave 40. Once a later night had dates in such a column, every reader of both failed.

**Cause.** DuckDB stores a bare `NULL` as an INTEGER, and `columns` gave types only while there was no file.

**Fix.** `PublishedSources` takes the type from an INTEGER that the reader declares otherwise, unless the manifest of the newest such table has bounds for it, and so values.
The other nights' type then holds, or else the declared one. A scan casts any value that it meets after all, exactly or not at all.

| Option | Verdict |
|---|---|
| Every declared type wins | A reader that declares `BIGINT` or `VARCHAR` over real integers would change its results. |
| Publish the column without a type | It changes a stored format, and mends no night that is there. |
| Look into every night's footer | A reader would open years of runs that its filter rules out. |

**Cost.** Manifests have no bounds inside lists and structs, so an INTEGER there always takes its declared type. So does a column of real integers after a night on which it was all NULL.

**Tests.** `ColumnOrderTest.aBareNullIsReadAsItsReaderDeclares` and `olderIntegersAreKeptBesideANightOfNulls`, and `ReferenceRunTest.aBareNullIsReadAsItsReaderDeclares`.
