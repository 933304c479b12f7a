# A test denies only one listing

- **Who found it:** CI.
- **How it showed:** `aRefusalThatPassesFailsNoRun` expected a repeat to throw, and it did not.
- **Cause:** By reading: the proxy denied one listing of versions. The background check makes the same request, and a slow read is sent twice. We did not reproduce it.
- **Fix:** The proxy denies every such listing until the call has ended. The assertion is unchanged.
- **Test:** `RefusedWritesTest`.
