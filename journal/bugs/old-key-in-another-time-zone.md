# A key of 0.2.0 returned its old result in another time zone

- **Found by** an independent tester (a model).
- **How it showed.** The repeat with another `--time-zone` exited with 0, and gave the hours of the first zone.
- **Cause.** Releases up to 0.2.0 did not record the zone.
- **Fix.** Such a repeat is refused, and names `output`, if any value of the pipeline has a type with a zone, or a statement runs whole. That also meets
  a repeat in the right zone. Other pipelines give the same rows in every zone, and repeat as before.
- **Test.** `UpgradeTest`
- **Wrong guesses.** The plan's types alone missed `hour(TIMESTAMPTZ '...')`, which is folded. The text is read for such constants too.
