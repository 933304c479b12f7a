# A short stall of the store cost a checkpoint, and the whole scan ran again

- **Found by** an independent tester (a model), and on 512 workers, where 127 restores of 2.5 kB each were given up.
- **How it showed:** A new worker's read of a checkpoint was held for 9 s, or its connections broke for 3 s. The run dropped the checkpoint for good, and scanned all its input again.
- **Cause:** A restore had 5 s and its own task's time, whatever lay behind the task. And to its reader the shelf made a store that is away look like an entry that is gone, so the first failure was final. A new leader's look at such a store found nothing, likewise.
- **Fix:** The shelf tells its store's trouble from what is gone or damaged (`Shelf.telling`), and only the latter drops a checkpoint at once. A restore that fails otherwise is tried again, on another worker if there is one. A late one goes on, and an idle worker tries it too.
  The task is computed once the wait has lasted as long as all the lost work behind it would take (`Restores`, `RestorePatience`). For up to a minute that work is counted on one slot, since a store that gives no checkpoint is unlikely to give the input. A look that met trouble is repeated, with doubling pauses.
- **Not built:** computing beside the late restore. The hung attempt has a slot, which may be the only one, and the scan that it had started could not be called off.
- **Cost:** If the shelf stays away and the input does not, the run waits up to a minute, or as long as computing takes, before it computes.
- **Tests:** `RestoresTest` of the simulator, and `ShelfTest`.
