# A stale file passed by the checksum of its correction, and a copy by the file that replaced it

- **Found by** an independent tester (a model).
- **How it showed:** A correction landed while the night was admitted. `--expect` passed, and the wrong file was billed from its stored rows, with exit 0. A depot's copy of another's file was billed twice in the same way.
- **Cause:** checks read the store's present version, and relied on the scan to fail on the pinned one. Stored work replaces that scan.
- **Fix:** [every check reads the pinned version](../checks-read-the-pinned-version.md).
- **Cost:** a night is refused, and must be repeated, if a file changes during its admission. In a folder, each checked file's fingerprint is taken once more, and the leader looks at each large file once more.
- **Tests:** `RacesTest` and `PinnedChecksTest`.
