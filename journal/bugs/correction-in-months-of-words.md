# A correction stood in two months that its keys spelt in words

- **Found by** an independent tester (a model).
- **How it showed.** `night-1-feb` replaced `night-31-jan`, and the roll-ups of both months counted it.
- **Cause.** A wildcard found a correction under any key of its line. The only guard read months in digits from the keys.
- **Fix.** `StrayCorrections` refuses a reader or a namespace whose wildcard matches a correction but not the first key of its line. So no
  spelling matters, and weeks or regions are covered too. If such a path is in use already, the correction itself is refused. A further
  correction under the first key with a suffix takes the stray key back. The check of digits stays, since it refuses before numbers are drawn.
  The cost is that `--replaces` no longer moves a night out of a mistyped key.
- **Test.** `ReplacingTest.aCorrectionStandsInOneMonthThoughItsKeysSpellThemInWords` and `aCorrectionIsRefusedUnderAKeyOfAnotherNamespace`
- **Wrong guesses.** Showing a correction only under its first key would silently drop the night of anyone who had mended a mistyped key. Refusing
  only the second of two roll-ups would leave it in February if that ran first. Neither was built.
