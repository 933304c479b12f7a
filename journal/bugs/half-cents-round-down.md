# Half cents round down

- **Who found it:** an independent tester (a model).
- **How it showed:** `round(net * 19 / 100, 2)` gave 85.97 for 85.975, and `sqrt(-4)` raised no error.
- **Cause:** The embedded DuckDB computes these functions differently from 1.5.
- **Fix:** Java computes them for DuckDB (455d348a). The comparison of all functions with 1.5.1 is not built: a first draft aborted that oracle.
- **Test:** `AsReleasedTest`. It was not seen to fail without the fix.
