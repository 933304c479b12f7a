# Retiring spare binding processes could hang all planning

- **Found by** the project's CI, in `PlantedFaultsTest`. No release had it.
- **How it showed.** A minute after a burst of submissions, five queued runs were never planned again, and the log said nothing.
- **Cause,** from reading, since no stack was taken. Spare processes are retired on the common pool. One retirement held the lock and joined `Process.onExit`, which needs a thread of that pool.
  The other retirements had taken those, and waited for the lock. So did every later binding.
  Six lines with that pattern hang on two processors.
- **Fix.** Nothing waits for a process under the lock, and the one wait that is left uses `waitFor`.
- **Test.** `BindersTest.aProcessIsEndedThoughTheCommonPoolIsTaken`
