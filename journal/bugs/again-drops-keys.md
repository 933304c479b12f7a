# `--again` let a replacement drop keys that no night would bill

- **Found by** a review (by a model).
- **How it showed.** Old scripts carry `--again`. A correction then released keys that later nights had left out, without a word.
- **Cause.** One option gave two consents.
- **Fix.** Dropping keys after later runs needs `--drop-keys`.
- **Test.** `ReplacingTest.anotherDaysRunIsReplacedOnlyByWhoeverInsistsAndNeverByABilledDay`
