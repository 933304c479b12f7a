# A backup of S3 during a night lost that night

**Found by** an independent tester (a model).

**How it showed.** The backup had all of a night but its manifest, and `recover` called it missing.

**Cause.** Recovery looked for the staged claims, which are deleted once they are copied to `.reckon/claims`.

**Fix.** Claims that were taken over count as present. Recovery also writes the lost manifest of a known run again from its entry.

**Test.** `RestoresTest.onS3ANightOfWhichOnlyTheManifest...`, `SeededBackupsTest`.
