# `many-nights.sql` billed a voided shipment whose old copy came on a later night

An independent tester (a model) found it. Monday had a delivery and its void, and Tuesday another depot's copy of the delivery.

**Cause.** Revisions were compared only within one night's files, and only what was billed was claimed.

**Fix.** The example claims every correction in `seen_corrections`, and leaves out an event that has a later revision there.
A published table of voids would have made every later night stale at each correction. Claiming only what was not billed would have made a replacement with mended rates drop keys.

**Cost.** A fourth index. The example's figures were taken without it.

**Test.** `SettlementAcrossNightsTest.theExampleForManyNightsRemembersAVoid`.
