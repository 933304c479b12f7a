# A run that had often been passed overtook an earlier night

- **Found by** an independent tester (a model). 0.14.0 has it too.
- **How it showed.** Tuesday waited for Monday, and a report of the same priority waited for Tuesday. After five high runs that only the report reads, it was published without Tuesday.
- **Cause.** A pass counts for the oldest waiting run that takes turns with the passing one, and that need not be the oldest in its own line. Its new rank then sorted it ahead of that line.
- **Fix.** A rank that was won counts only as far as the rank of each earlier run that holds it up and has its priority or a higher one. The oldest open run has none before it, so nothing starves.
- **What lost, on paper.** Lending the rank to those earlier runs would make every high run wait for the whole line, though it has nothing to do with it. Not counting the passes of such a run would miss a conflict that a later plan brings.
- **Cost.** Such a run can be passed more than five times while it waits for earlier ones.
- **Test.** `PrioritiesTest.aRankThatWasWonPassesNoEarlierRunThatIsNotLower`
