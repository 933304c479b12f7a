# Folders with padded keys were judged as numbers

**Found by** an independent tester (a model), in the new choice of folders, before any release.

**How it showed.** `depot <> '007'` dropped `depot=7`, and a range of postcodes as text lost folders. Under `depot = '7'`, a shipment joined the rates of `7` and `007`.

**Cause.** A folder was judged in the first reading of its keys that worked.

**Fix.** A key by which folders are chosen is text if one of them makes it so. A folder stays if any reading lets it pass.

**Test.** `FolderPruningTest.aKeyStaysTextIfItIsPaddedOrThePipelineNeedsText`.
