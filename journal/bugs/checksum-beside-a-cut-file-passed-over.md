# A cut file was billed beside its checksum, and a listed folder was not missed

- **Found by** an independent tester (a model).
- **How it showed:** Less than the 135.50 of the night was published beside a list with absolute names, beside `ulm.md5`, and when a listed depot's folder had not come. Whole nights were refused for a backslash in a name, and for tomorrow's half delivery.
- **Cause:** a name was taken letter by letter, and dropped if it was no file. A missing file counted by its neighbours, and not by the pipeline's filter.
- **Fix:** [names are placed, and the filter decides](../listed-is-billed-or-refused.md).
- **Cost:** folders that were archived under the same glob must be excluded, unless a filter rules them out.
- **Tests:** `IncompleteDeliveryTest`, `LeftOutTest` and `UnplannedRunsTest`.
