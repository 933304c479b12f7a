# A bill was refused for a key that it never read

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** A bill read `fee.a` of a JSON file, and failed at a record without `fee.tag`.

**Cause.** [The keys that a record must have](renamed-json-key.md) were all those within each column that is read.

**Fix.** `ReadKeys` follows a nested column through views, joins and `unnest` to the fields that are taken out of it. Any other use needs all of its keys, as before.

**Cost.** One pass over the plan of a bill that reads texts.

**Test.** `DepotsTest.aBillNeedsOnlyTheKeysOfAStructThatItReads`
