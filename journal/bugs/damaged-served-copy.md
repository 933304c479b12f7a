# Damage to a served copy was never noticed

- **Found by** an independent tester (a model).
- **How it showed.** One bit flipped in a copy under `.reckon/iceberg/`. pyiceberg then returned -1234567005 among three positive amounts, while `output` and `namespace list` exited with 0.
- **Cause.** Readers get copies since 0.19.0, and only the published files had checksums. The catalog made a lost copy again, but never read one that existed.
- **Fix.** Whatever checks a run's files then checks their copies, by the same workers and at the same pace. A damaged copy is deleted and made again.
  A copy is its original with another end, and a CRC is linear. So its checksum follows from the manifest's and the two ends, nothing is stored, and the copies of 0.19.0 are covered.
- **What lost, on paper.** To do without copies, pyiceberg would have to filter by a partition's value, and its source still takes that only for a selected column. To write the key into published files would show it to all their readers, and mend no earlier night.
  To compare each copy with its original would send every byte through the leader twice.
- **Cost.** A check reads a served run once more for each namespace, and the leader reads the originals' footers. Every check lists the namespaces. A night's close checks nothing, so it is as before.
- **What stays.** As with a published file, a reader that comes between the damage and the next check gets the damaged bytes. Iceberg's own manifests have no checksums.
- **Tests.** `NamespacesTest.aCopyThatIsDamagedIsMadeAgainAndASoundOneIsLeft` and `DamagedOutputTest.aCheckMakesTheDamagedCopyThatIsServedAgain`.
