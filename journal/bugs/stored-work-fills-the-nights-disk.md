# Prepared rows took the room that the night needed to publish

- **Found by** an independent tester (a model).
- **How it showed:** `prepare` filled nine tenths of the warehouse's disk. The night then failed for a full disk, at every retry, until the rows expired three days later. Unprepared it was published.
- **Cause:** The shelf kept a fixed tenth free, whatever a run would write, and no writer deleted stored work.
- **Fix:** `SharedDisk`. A task or a leader whose write finds the shelf's disk full deletes all stored work, since nobody knows how much the night needs, and the failure then counts as a passing one. A worker whose own disk is full, or one of our own limits, deletes nothing.
  For every other writer, such as a ledger or a log on that disk, the leader looks each second, and deletes the oldest work once half of the reserve is gone.
- **Cost:** The night loses the attempt that met the full disk, and other nights their preparation. A bucket's quota is not covered.
- **Tests:** `PreparingLimitsTest`.
