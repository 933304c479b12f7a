# A growing CSV file was billed short when clocks differed

**Found by** an independent tester (a model).

**How it showed.** With the file server's clock 5 s behind, a file that grew every 2 s was published with 100 of 800 rows.

**Cause.** The leader took the file's time from its own clock to tell how long it had been quiet.

**Fix.** The leader itself watches each file whose time lies within the last five minutes, by its monotonic clock. It remembers what it has seen, so a second run on the file does not wait again.

**Test.** `InputFilesTest.aFileThatGrowsIsNoticedThoughItsServersClockIsBehind`.

**Cost.** A night with an unlisted plain CSV file of the last five minutes waits the whole 3 s, or 12 s. Watching every file would allow for any clock, and would hold up every backfill. A writer that stalls is missed either way.
