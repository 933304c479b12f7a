# `extract` and `output` exited 0 when standard output was full

- **Found by** an independent tester (a model).
- **How it showed.** The list of checksums or the path was missing, and the exit code was 0.
- **Cause.** Java's `System.out` swallows errors.
- **Fix.** Both ask it for errors, and exit 1. Commands whose exit code tells of a change do not.
- **Test.** `DeliveredChainsTest.aStaleTableGoesOnlyIfThatIsAllowed` sends `output` to `/dev/full`.
