# An acknowledged entry passed for a torn write, and was dropped

- **Found by** a tester's reading of [the fix before](unsynced-write-waits-for-an-operator.md) (a model), and then shown on real processes.
- **How it showed.** A lone coordinator confirmed a night and its cancellation, and lost power. Its disk also lost a synced page. It started without a word of loss, and the night's key was unknown.
  If the last entries were zeroed whole, not even the loss of power was needed. A publication, a failure or a revocation that was lost so was noticed, but only because the warehouse records those too.
- **Cause.** The file `synced` followed what a member had applied, and was not synced. And it only helped to judge the bytes of an unreadable tail, so a tail of zeros or a shorter file was never judged at all.
- **Fix.** The mark is synced after the log and before the library acknowledges, on leaders and followers. It is lowered before entries are overwritten. A log that ends before its mark has lost entries, whatever its bytes look like.
  The judgement of the bytes stays, for the folders of earlier releases.
- **Where it is written.** Ratis 3.3.0 has no call after its sync. It calls `flush` before it, and waits for that future afterwards, so the future writes the mark when it is awaited.
- **What lost, on paper.** A mark that is written in `flush` itself precedes the entries, so each loss of power in a write would need an operator again. A mark at applying and at a follower's answer takes two places, which both race with a truncation.
- **Cost.** One more synced write of eight bytes for each batch of entries, on each member. Such a write took 0.18 ms in the median on our machine, and the commits were not timed. A folder that was copied while its coordinator ran can count as damaged, and not as old.
- **What cannot be told.** A disk that goes back as a whole, mark and all, is an old disk.
- **Tests.** `DamagedFolderTest.anAcknowledgedEntryDoesNotPassForATornWrite`, and `aPageThatIsMissingNeedsAnOperatorOnlyIfItWasSynced` for the other direction.
