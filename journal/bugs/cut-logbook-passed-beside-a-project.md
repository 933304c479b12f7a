# `recover` took a cut logbook for whole beside a project

**Found by** an independent tester (a model).

**How it showed.** A backup had a project's latest run but not its entry. `recover` asked for no `--accept-loss`, and a change of the project's roots was lost without a word.

**Cause.** `Survey.runsBeyond` compared the turns of all runs, and each project counts its own.

**Fix.** A run is compared with the entered runs of its own project.

**Test.** `PartialBackupsTest`, with the late run on either side.
