# A discard repeats numbers that were seen

- **Who found it:** an independent tester (a model).
- **How it showed:** After `recover --accept-loss --discard`, a night had numbers that `output` had shown.
- **Cause:** The discarded commit gave its numbers back, and `output` answered for committed runs.
- **Fix:** Such a commit keeps its numbers, and `output` answers only for published runs (92961034).
- **Test:** `SeenNumbersTest`. It was not seen to fail without the fix.
