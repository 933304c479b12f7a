# A repeated key misjudged an object that was uploaded in parts

- **Found by** reading the manual, which admitted it, and then by an independent tester (a model).
- **How it showed.** A Parquet object of 8 MB was uploaded again, with another value in a column that the pipeline does not read and with the same footer.
  Its key returned the old result instead of exit 2. 0.7.0 mended that for uploads in equally many parts, and then called equal bytes changed if the first parts had 8,000,000 bytes.
- **Cause.** A scan of S3 fetches only the columns that it needs, and the ETag stands in for the others. That of an upload in parts does not name their size. 0.7.0 tried all sizes in whole MiB,
  and took their failure for a change.
- **Fix.** Nothing is guessed. The scan asks the store for the size of the first and last part, and the run's record keeps it (`FileRead.partBytes`). The object has changed if
  its bytes give the present ETag and do not give the former, in whatever parts each was uploaded.
- **Why only in one bucket.** A wrong verdict is no safe refusal: it also makes a night another one when a second key is judged. Another bucket may be encrypted, and have another kind of ETags.
  The verdict can still be wrong if the bucket has since lost its encryption.
- **Cost.** One or two more requests for each Parquet object in several parts. A repeat reads an object with another ETag once, or twice if it has changed. Records of earlier releases lack the size,
  so for their objects in several parts only the bytes that were read count.
- **What stays.** With opaque ETags, an equal upload and one that differs in unread bytes show the same: another ETag, and the same bytes wherever the run read.
  Only a run that downloads every byte could tell them apart.
  An independent tester (a model) also showed that parts of 6, 5, 7 and 6 MiB pass for even ones, so that an equal upload is refused, and that parts numbered with gaps hide a change.
  Asking for every part would mend the first, at a request for each part each night.
- **Tried and undone.** Scans of S3 hashed each file whole, as those of a folder do. A sum over one column and one day of a month of 627 MiB then fetched 639 MiB instead of 13, each night and in proportion
  to the history. That breaks the promise to fetch only the needed columns, and is worse than the bug, whose old result has the right rows. Refusing the repeat instead would refuse every equal upload to an encrypted bucket.
- **Test.** `BucketInputTest.aChangeInAnUnreadColumnOfAnObjectInPartsIsOtherInput`, with real uploads. `UnseenChangesTest` has the rest.
