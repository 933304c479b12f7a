# One bad value stopped every coordinator for good

**Found by** an independent tester (a model), in three forms: an emoji at the 4,000th character of a run's error, a series
name of over 50,000 bytes that two stray quotes had made in a CSV file, and a Parquet struct of 2,000 fields.

**How it showed.** All coordinators stopped at the same entry or snapshot, and again at every restart.

**Cause.** The error was cut between the halves of a surrogate pair, which Smile refuses to write, so no snapshot could be
taken. The two long texts were names in a map: Jackson writes those at any length, and reads only 50,000 characters.

**Fix.** An error is made well-formed after the cut, and `Json` reads names and texts of any length. The logs of ledgers
that have stopped are intact, so they open again. The leader also reads each entry back before it proposes it, so whatever
else cannot be stored fails alone, and a snapshot that fails keeps the log. The first fix left the same limit in the client's
parser, which then took the leader's answer for none; both now come from one factory.

**Test.** `ReplicaTest.errorThatIsCutInsideACharacterAndAVeryLongNameAreStored`,
`ReplicatedLedgerTest.aCommandThatCannotBeStoredFailsAlone`, and `HostileTextsTest`, which fills every command at random and
reads it back from the log, a snapshot, the logbook and a manifest.
