# An excluded file was billed

- **Found by** an independent tester (a model).
- **How it showed:** `show` recorded the exclusion, but the rows were billed: through `latest.csv`, or because the path was misspelt. Files of Iceberg tables were never left out.
- **Cause:** an exclusion was a test of the paths that a glob met. Nothing asked where they led, or whether it had met any.
- **Fix:** [it holds under all names, and must name something](../listed-is-billed-or-refused.md#exclusions).
- **Cost:** a standing exclusion needs a wildcard, and a link alone can no longer be excluded while its file is read.
- **Tests:** `LeftOutTest`, and `ScanCases` of `LakeTest`.
