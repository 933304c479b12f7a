# A link into an excluded folder was left out

- **Found by** an independent tester (a model), before the release. 0.18.0 billed the file.
- **How it showed:** `north.csv` was a link to `_store/north-v2.csv`. The run was refused for the underscore, and told to exclude that folder. With `--exclude _store`, it was published without the north, although `SHA256SUMS` named it.
- **Cause:** an exclusion had just been made to hold for all links to a file. That is a guess if it names a whole folder of versions, and the user has never thought of the file.
- **Fix:** a link is left out only with an exclusion that spells out its target. One whose target is excluded by a wildcard, or with a folder above it, refuses the run. A file that is read through a link no longer counts as skipped for an underscore.
- **Cost:** such a link must be excluded too, or the files be chosen with a glob.
- **Test:** `LeftOutTest`.
