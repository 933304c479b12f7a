# A refused night passed with its stale copy once a machine was down

- **Found by** reading the manual, which admitted the wider case.
- **How it showed.** A file was corrected on one of three machines, and the run was refused for its differing copies. That machine stopped, and the same command was admitted with the stale copy.
- **Cause.** Each admission started from nothing.
- **Fix.** The leader remembers the copies that it has seen to differ (`Disputes`). It refuses a file of which a machine that is now silent, or cannot read it, had another and later copy.
  The way on is that machine's return, or writing the right version anew.
- **A second bug,** found by a reviewer (a model): that memory ended with the leader's process, so a change of leader let the stale copy pass. Each change of it is now a numbered record in the
  warehouse, `copies-*.bin`, and each admission reads the latest. A record has the whole memory, so that a dispute which one leader saw end does not come back with another.
  The ledger would have needed a new command.
- **A third,** found by an independent tester (a model): an admission while the stale copy's machine was away ended the dispute, since only later copies of silent machines were kept. All are kept now.
- **Rejected.** Refusing whenever a known holder is down would fail every night that loses a machine.
- **Cost.** A night waits for its operator if the later copy was the wrong one and its machine is lost. The memory holds 10,000 files. Planning for workers' disks, also for `explain`, lists the warehouse's records once for each source.
- **What stays.** A correction that no admission has seen [cannot be told](input-that-nothing-checked.md#what-cannot-be-fixed) from none. `KnownInputIssuesTest` expects that to fail.
- **Tests.** `MachinesTest.aCopyThatWasSeenToBeStaleIsRefusedWhileTheCorrectedOnesMachineIsDown`, `eachLeaderKnowsWhatTheOthersSawOfDifferingCopies`, `aStaleCopyIsStillKnownWhenItsMachineReturns` and `aMachineThatIsDownWithTheStaleCopyHoldsNothingUp`.
