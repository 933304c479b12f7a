# A short file was billed once the list of checksums was long

- **Found by** an independent tester (a model).
- **How it showed:** The sender appended each night to one `SHA256SUMS`. From 64 MiB on, a cut file and a missing depot passed.
- **Cause:** the list was read into one array with a bound, and the start was taken for all of it. The search for copies had bounds of the same kind.
- **Fix:** it is read in pieces to its end, and [the other bounds](../bounds-of-the-guards.md) are gone or refuse.
- **Cost:** the leader reads all of a long list for each source, and twice if it has absolute names.
- **Tests:** `IncompleteDeliveryTest.aListIsReadToItsEnd` and `CopiesTest`.
