# Time travel after `retire` gave an older snapshot

An independent tester (a model) found it. Nights were missing.

**Cause.** The snapshot log led across expired snapshots.

**Fix.** It starts anew at each gap in the version numbers.

**Test.** `NamespacesTest.readersSeeEachGapInTheHistory`.
