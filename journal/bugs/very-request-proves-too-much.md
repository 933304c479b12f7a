# A run's own request passed as proof of keys that depended on more

- **Found by** an independent tester (a model).
- **How it showed.** A night that read a lost predecessor, or picked rows by `hash(id, now())` or `first(id ORDER BY random())`, was rebuilt with other keys.
- **Cause.** An equal request stood in for `--unverified`.
- **Fix.** It does not if the keys read a run that is gone, or the pipeline reads the clock. A key from an aggregate in random order is refused.
- **Test.** `IndexUpkeepTest.itsVeryRequestProvesNoKeys...` and `IndexTest`
