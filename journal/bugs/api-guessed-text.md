# The API guessed at bad bytes and empty fields

- **Found by** an independent tester (a model).
- **How it showed.** A request in Latin-1 was published with no row of Müller. `"expect": []` and `"expect_files": ""` switched the check of the input off. A null variable, or the body `null`, gave 500, and `{"last": 41.9}` started a series at 41.
- **Cause.** `new String` and `URLDecoder` replace bad bytes, and Jackson coerces by default.
- **Fix.** One strict decoder for body, path and query. The mapper refuses empty texts and fractions for other types, nulls in collections and repeated fields. Half a surrogate pair, which JSON can spell, is refused too.
- **Test.** `ApiServerTest`

The check of an empty `expect` cannot be in `PipelineRequest`'s constructor, since stored requests have an empty list for none. So it is a mix-in of the API's mapper. Clients of 0.4.0 always sent an empty list, and must be upgraded with the cluster. Numbers in quotes are still taken, since templates make them.
