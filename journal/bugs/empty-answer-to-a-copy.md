# An empty answer to a copy lost a night's claims

An independent tester (a model) found it. S3 answered one CopyObject with status 200 and no body. The night was published, its
only claims were deleted as waste, and every later night of the index was refused.

**Cause.** A store sends its status before it copies. `S3Claims` did not look at the result, and neither did the last step
of an upload in parts.

**Fix.** Every write now goes through `S3Store`, and is repeated until its answer has an ETag. An upload's first step must name the upload.

**Test.** `UploadsTest.copyIsRepeatedUntilItsResultIsWhole` and `bothEndsOfAnUploadInPartsAreRepeatedUntilTheirResultsAreWhole`.
