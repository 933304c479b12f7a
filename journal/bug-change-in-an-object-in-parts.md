# A repeated key missed a change in an object that was uploaded in parts

- **Found by** reading the manual, which admitted it.
- **How it showed.** A Parquet object of 8 MB was uploaded again, with another value in a column that the pipeline does not read and with the same footer.
  Its key returned the old result instead of exit 2.
- **Cause.** A scan of S3 fetches only the columns that it needs. The ETag stood in for the others only if it was the object's plain MD5.
- **Fix.** `ETags` also computes the ETag of an upload in parts, for every size of part in whole MiB that gives as many. The object has changed if
  its bytes give the present ETag and cannot give the former.
- **Why so narrow.** A wrong verdict is no safe refusal: it also makes a night another one when a second key is judged. So the two ETags must be of one bucket and have equally
  many parts, and over 32 possible sizes are not tried. It can still be wrong if the earlier upload alone had uneven parts, or if the bucket has since lost its encryption.
- **Cost.** A repeat reads an object with another ETag once for each possible size: at most 8 times for parts of 8 MiB, and once or twice if it has many.
- **What stays.** With opaque ETags, an equal upload and one that differs in unread bytes show the same: another ETag, and the same bytes wherever the run read.
  Only a run that downloads every column could tell them apart. That was not built, since no result depends on those columns and the manual promises not to fetch them.
- **Test.** `BucketInputTest.aChangeInAnUnreadColumnOfAnObjectInPartsIsOtherInput`, with real uploads. `KnownInputIssuesTest` has the rest.
