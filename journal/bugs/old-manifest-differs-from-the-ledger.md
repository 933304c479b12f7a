# Damage in a manifest of 0.1.0, or in an old record of a retired run, passed

**Found by** a review of release 0.12.0 (by a model).

**How it showed.** By reading: a flipped bit in a table's name, a number or a key was believed.

**Cause.** They have no checksums, and the earlier comparison needed a list of tables or an equal entry.

**Fix.** A manifest without checksums must agree with itself: each file lies in its table's folder, and each series ends at its last number. A run is `missing` if its manifest's key or numbers differ from the ledger's. A recovery stops if those of a retired run's record differ from its entry.

**Left.** A run of 0.1.0 has no entry. Once the ledger is lost, its key and its first number have no second copy. Its last number has one.

**Test.** `OldManifestsTest`.
