# A lost adoption passed once the pipeline had a new table

- **Found by** an independent tester (a model).
- **How it showed.** The index came back together with a table of totals, and the night without it was adopted. A restore lost that adoption and the ledger, but kept the next night. The adopted night was billed again.
- **Cause.** [The first fix](lost-adoption-passes-for-settled.md) asked again only for a run with exactly the next night's tables and series.
- **Fix.** It asks for every like run that nothing else could have excused: no skipped pattern, no skip between the two indexes, and no run with its tables that an earlier release let pass.
- **Test.** `IndexRulesTest.alsoIfTheIndexCameBackWithOtherTables`
- **Cost.** A night that 0.12.0 overlooked, because it had lost tables with its index, is asked for once.
- **The option that lost.** Asking for whatever has no excuse today would stop neighbours of earlier releases, whose excuse is that their like has passed before.
