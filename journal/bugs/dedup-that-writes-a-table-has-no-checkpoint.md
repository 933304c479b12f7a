# On sixteen workers the dedup has no checkpoint, though on fifteen it has

**Who found it.** We did, on real machines, before the release.

**How it showed.** A close that lost all its workers during the charges redid three quarters of its work. The closes before it had each stored 19 GB of the dedup's output, and this one had stored none.

**The cause.** Those had been planned for fifteen workers, since one had joined late. With 768 tasks the planner gathers the few rows of `suspense` in a stage of their own. With sixteen workers it chose 512 tasks, which are few enough to write that table in place.
A stage that writes a table belongs to one run, so it has no name and cannot be stored. The simulator's plan is made by hand, and never showed that.

**The fix.** A small table is written in a stage of its own if its stage also sends 20 million rows or more, and twenty times as many as it writes (`StorableFronts`). The mended plan has not run at full size.

**The test** is `SmallTableBesideExchangeTest`. Its first two versions passed without the fix, because their tables were so small that they were gathered anyway.
