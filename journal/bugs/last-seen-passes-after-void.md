# `--last-seen` passes after a `void`

- **Who found it:** an independent tester (a model).
- **How it showed:** A queued run repeated numbers despite `--last-seen`.
- **Cause:** The condition was judged only at admission.
- **Fix:** It is judged again at the run's turn and at its commit (92961034).
- **Test:** `SeenNumbersTest`. It was not seen to fail without the fix.
