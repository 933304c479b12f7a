# A hung disk got the sound machine excluded

- **Found by** an independent tester (a model), who froze the file system of one of two machines with two workers each.
- **How it showed.** A run of 4 s stood still for over 240 s. The sound workers were excluded 14 times, and their output made again. The hung ones never were. With three machines it passed.
- **Cause.** Blocks that do not fit in memory are written by the thread that receives them, and all later messages of their sender wait behind that. So the worker said that it could not hear the sender.
  With only one other machine, nothing told which end was at fault. The source was tried first, and from then on blamed for having been excluded before.
- **Fix.** The worker knows better. If a message has waited half a second for its disk, it names itself in the complaint, and the leader excludes it. No message changed its form.
- **Test.** `UnfitMachinesTest.aMachineWhoseDiskHangsGetsNoOtherExcluded`, which failed in all three cases before. Its first form passed without the fix: there the hung workers had output, which the others missed.
- **Cost.** A worker whose disk only stalls for some seconds now sits out at its first complaint, where its task would have moved. Its output is still read.
