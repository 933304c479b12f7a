# The first indexed night hung on a store that forbids deletion

- **Found by** an independent tester (a model).
- **How it showed.** It was never admitted, although its claims were built.
- **Cause.** The adoption waited until the files of its own run were deleted, under a lock that all adoptions shared.
- **Fix.** The adoption asks for the retirement and does not wait for it. The lock is gone.
- **Test.** The tester's script, with the adoption as a command. No test in the suites forbids deletion during an adoption.
