# Unpriced rows vanish past `error`

- **Who found it:** an independent tester (a model).
- **How it showed:** A shipment without a rate was left out, despite `coalesce(rate, error(...))`.
- **Cause:** Rewrites dropped the row before the call was reached.
- **Fix:** Join rewrites, sieves, inferred filters and merged projections stop at a call of `error` (01396b9b).
- **Test:** `GuardsTest`. It was not seen to fail without the fix.
