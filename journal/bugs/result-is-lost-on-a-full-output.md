# Commands exited 0 when standard output was full

- **Found by** an independent tester (a model).
- **How it showed.** The list of an extract, the path of `output` or a new token's secret was missing, and the exit code was 0.
- **Cause.** Java's `System.out` swallows errors.
- **Fix.** `Main` asks it before it exits with 0, and exits with 3 instead. Exit code 1 would deny a night that is published.
- **Cost.** A command whose reader closes the pipe early may exit with 3 too.
- **Test.** `DeliveredChainsTest.aStaleTableGoesOnlyIfThatIsAllowed` sends `output` to `/dev/full`.
