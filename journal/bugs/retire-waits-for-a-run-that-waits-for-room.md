# `retire` hung on a full warehouse

**Found by** an independent tester (a model).

**How it showed.** A committed night waited for room, and the retirement that would make room waited for that night.

**Cause.** A retirement waits for committed readers, which might have to be made again.

**Fix.** While the warehouse is full, it passes those that have their files.

**Cost.** If that reader then loses its staging too, it can only be made void.

**Test.** `RestoresTest.aCommittedReaderThatLacksOnlyRoom...`.
