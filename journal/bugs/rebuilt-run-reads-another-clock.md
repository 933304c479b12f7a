# Claims that were picked by a hash of `now()` were rebuilt as other keys

- **Found by** a developer (a model), while mending the rebuilt claims of random samples.
- **How it showed.** A night billed `ORDER BY hash(id, now()) LIMIT 5`. Its adoption from the old input picked other rows. It was refused while the table
  was there to compare, and claimed the wrong keys with `--unverified` once it was retired.
- **Cause.** The run read the clock in microseconds, and the ledger kept milliseconds.
- **Fix.** `now()` has whole milliseconds, so every later binding reads the same clock. Storing microseconds would have changed the ledger's format.
- **Test.** `IndexUpkeepTest.rowsThatAHashOfTheClockPickedAreRebuiltExactly`
- **Old runs.** The microseconds of runs up to 0.13.0 were never stored. [Keys that depend on them are refused](old-clock-adopted-as-other-keys.md).
