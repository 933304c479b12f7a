# After `recover --discard`, `--allow-stale` covered a later correction

**Found by** the author of the fixes of restores, from the code. An independent tester (a model) showed it on the ledger's rules, and not on real processes.

**How it showed.** A reader with `--allow-stale` was queued when two commits were discarded. A correction then made its table stale, and the reader was let through.

**Cause.** The reader remembers the last turn before its admission. The discarded turns were given out again, so the correction seemed to have come first.

**Fix.** A discard lowers that turn, for all open runs of its project, to the last one that stands.

**Test.** `StaleTablesTest`.
