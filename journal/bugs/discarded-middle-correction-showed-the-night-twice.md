# Discarding a middle correction showed the night twice

**Found by** an independent tester (a model).

**How it showed.** A correction and its own correction were committed while the store took no entry. After `recover --discard` of the first and `--publish` of the second,
`published/` had the wrong night beside its last correction.

**Cause.** A discarded run has failed, and a line of corrections leads only through committed and void runs.

**Fix.** `recover` refuses to discard a run that a kept commit replaces, and says to publish or discard both. It discards the newest first, so one that is cut short leaves no such line either.

**Test.** `PartialBackupsTest`.
