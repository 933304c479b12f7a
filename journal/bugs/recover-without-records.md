# `recover` accepted a restore without `.reckon`

**Found by** an independent tester (a model).

**How it showed.** `cp -r backup/*` left the hidden folder out. A retired night was then billed again, and a series began at 1.

**Cause.** Manifests without a logbook were taken for a warehouse of 0.1.0.

**Fix.** A manifest of a later release without any logbook needs `--accept-loss`.

**Test.** `RestoresTest.aRestoreWithoutTheRecords...`.
