# A flipped bit in a manifest dropped a night or its claim

**Who found it.** An independent tester (a model).

**How it showed.** One changed letter in `_run.json` took a night out of a roll-up. A changed digit let a day be billed again after a recovery. A cut manifest stayed `published`.

**Cause.** Manifests, markers and logbook entries had no checksum. The look for missing files also swallowed the error of a manifest that it could not parse.

**Fix.** `SealedJson` writes and reads all of them, with one checksum for the head and one for the files, so that a listing of receipts still stops early. The sum is over the parsed tokens. One over the Java record would change with every new field, and one over the bytes would need offsets from a streaming parser. A run whose manifest is damaged is `missing`.

**Test.** `SealedJsonTest` flips every bit of a manifest and of an entry.
