# A store that ignores conditional writes repeated numbers

- **How it showed:** on a mock that drops `If-None-Match` from writes, a stalled entry of the old cluster's logbook landed on top of a takeover's. The next recovery published Monday with Tuesday's number.
- **Cause:** the manual listed the condition among the things that Reckon cannot check. But the probe for permission was a conditional write already; it was only never sent twice.
- **Fix:** `checkWritable` repeats a probe that succeeded, and fails if the repeat succeeds too. A probe that met an existing name has shown the condition already, so that case costs no further request. Leaders, workers and takeovers all call it.
- **Not stored:** a verdict in the warehouse would outlive a move to another store or gateway.
- **Left:** `If-Match` was not probed, and that [could repeat a number too](late-manifest-over-a-marker.md).
