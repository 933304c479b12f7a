# One damaged manifest stopped all billing

**Found by** an independent tester (a model).

**How it showed.** At the next change of leader every run was refused, and so were `retire --forget` and `recover`.

**Cause.** The listing of receipts failed as a whole.

**Fix.** `Contents` names what cannot be read beside the rest. If the ledger or the logbook knows the key, its run is `missing` and can be
retired. Otherwise it may hold unknown numbers, so billing waits until it is restored or moved away. A damaged entry at the logbook's end is
named, and `recover --accept-loss` goes on behind it.
A second tester (a model) found that a damaged `identity.json` gave a bare parser error. It is now named, with its way on.

**Test.** `WarehouseContract.damagedManifestHidesNoOther...`, `CustodyTest.damagedManifestHarmsOnlyItsOwnRun`, `.damagedLastEntryIsNamedAndCanBeGivenUp`, `.damagedIdentityIsNamed...`.
