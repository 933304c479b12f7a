# Numbers repeat if ledger and warehouse both go back to a backup (open)

Superseded in part by [`--last-seen`](../refusing-what-is-in-doubt.md).

- **Found by** an independent reader of the manual (a model).
- **Why no fix is possible.** A cluster that was stopped after Monday, and one that billed Tuesday and was then restored to its Monday copy, have the same bytes on every disk. The first must go on after
  Monday's last number, and the second must not. The runbook has the step that uses the lost numbers up.
- **Test.** `OlderBackupTest.numbersThatWereSentOutSinceTheBackupAreNotDrawnAgain`, expected to fail
