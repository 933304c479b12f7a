# An index was ready after its adoption, and refused the next night

- **Found by** an independent tester (a model).
- **How it showed.** The key was a HUGEINT, UHUGEINT, TIMESTAMP_S or TIMESTAMP_MS.
- **Cause.** The adoption fixed the index's types from the published table, which has DECIMAL(38,0) and TIMESTAMP.
- **Fix.** Those types match, as integers of several widths already did, and are compared in the wider one.
- **Wrong guesses.** We first let UHUGEINT match too. A tester showed that it is then compared as a DOUBLE, which left new ids unbilled. Release 0.13.0
  therefore refused it. Now it matches only DECIMAL(38,0), with which it is compared exactly, and not in an index that also holds signed integers.
- **Test.** `IndexUpkeepTest.aKeyThatIsPublishedInAnotherTypeIsAdopted`, `anUnsignedHugeKeyIsAdoptedAndComparedExactly` and `anUnsignedHugeKeyIsNotComparedWithSignedOnes`
