# A report merged the tariffs 1.1 and 1.10 of two files

**Found by** an independent tester (a model).

**How it showed.** They were one number, though in one file they were two codes.

**Cause.** Two spellings of one number were sought only within one file's sample.

**Fix.** A guessed fraction has [one padding](../guesses-in-text-files.md#fractions) in all files of its source, which every scan checks.

**Cost.** A report over amounts such as `9.5` and `12.50` must declare them. Each guessed fraction's last bytes are looked at once more, which was not timed. Plans store one more field. Two sources are still judged apart.

**Test.** `UndeclaredColumnsTest.aReportNeverMergesTwoSpellingsOfAFraction`
