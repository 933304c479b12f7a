# A depot whose day had not come was left out

- **Found by** an independent tester (a model).
- **How it showed:** `depot=ulm/SHA256SUMS` named `day=2027-01-05/a.csv`, whose folder had not come. A run with a filter on that day billed the other depots and exited 0. So it did beside an unfinished `depot=ulm/_temporary`. Without the filter, the list refused the run.
- **Cause:** only the folders that pass a filter are searched, and a search looks only at the folders above it. The depot had none that passed, so nothing looked at it.
- **Fix:** a look into a key folder notes its lists and its `_temporary`. If nothing else of that folder is left, each gets a search of its own, which pins no file. Keeping the whole folder would have been simpler, but would read all years if each month has a list.
- **Cost:** one more search for each such folder, and a reading of its list.
- **Test:** `LeftOutTest`, in a folder and in a bucket.
