# One file was billed twice

**Found by** independent testers (models): through a link to its folder, as `Depot 7 (1).csv`, as `a.csv.gz` under a second glob, and
on S3 as a copy with another ETag. The manual admitted two more: a file that two globs match, and `a_resend.csv`.

**Cause.** Files were kept by path and by glob. A copy's original was found by deleting marks, which took the 7 as well, and
fingerprints stood for content.

**Fix.** `Copies` looks at all files of a source, from all machines. Paths that lead to one real file are read once. Names only
nominate: equal words but for marks, or one name's words inside the other's; so does a hard link. Digests of the unpacked bytes
decide, first of 16 KiB and then of all that both files have. Folders with other keys hold other rows.

**What lost.** Dropping a hard link silently: tools that save space link the equal files of two depots. Refusing all equal files: two
depots, or two days of fixed fees, can be equal, and nothing in the files tells that from a copy named `upload-91bc.csv`. [Longer files are refused now](equal-file-under-another-name.md).

**Cost.** Nothing is read unless names are related, and then 16 KiB of each file unless those agree.

**Test.** `CopiesTest`. `CatalogTest.followsLinksOnlyInsideTheRoot` had asserted the double reading.
