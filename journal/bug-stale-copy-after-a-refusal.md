# A refused night passed with its stale copy once a machine was down

- **Found by** reading the manual, which admitted the wider case.
- **How it showed.** A file was corrected on one of three machines, and the run was refused for its differing copies. That machine stopped, and the same command was admitted with the stale copy.
- **Cause.** Each admission started from nothing.
- **Fix.** The leader remembers the copies that it has seen to differ (`Disputes`). It refuses a file of which a machine that is now silent, or cannot read it, had another and later copy.
  The way on is that machine's return, or writing the right version anew.
- **Rejected.** Refusing whenever a known holder is down would fail every night that loses a machine.
- **Cost.** A night waits for its operator if the later copy was the wrong one and its machine is lost. The memory holds 10,000 files, and ends with the leader's process.
- **What stays.** A correction that no admission has seen [cannot be told](bug-input-that-nothing-checked.md#what-cannot-be-fixed) from none. One that only an earlier leader saw is missed too, and that
  could be fixed, by storing the memory in the ledger or the warehouse. It was not tried. `KnownInputIssuesTest` expects both to fail.
- **Tests.** `MachinesTest.aCopyThatWasSeenToBeStaleIsRefusedWhileTheCorrectedOnesMachineIsDown`, and `aMachineThatIsDownWithTheStaleCopyHoldsNothingUp`.
