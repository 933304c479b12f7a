# Half an extract on S3 was billed

- **Found by** an independent tester (a model).
- **How it showed:** `extract` was killed between two tables, and a night over `orders_*/` was published without the second.
- **Cause:** the manual told readers to wait for `SHA256SUMS`, and Reckon as a reader did not.
- **Fix:** a `_record.json` of ours without that list refuses the run, in the searched folders and above them. If the list comes just after the listing, it names the missing folder.
- **Cost:** one more request for each folder above the search in a bucket.
- **Tests:** `IncompleteDeliveryTest.anExtractIsRefusedUntilItsListHasCome`.
