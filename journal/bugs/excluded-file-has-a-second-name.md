# An excluded file was billed under its second name

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** `current/b*.csv` was excluded, and the path read the folder to which `current` led. Or `south/b.csv` was excluded, and the mount `in` was that very folder.

**Cause.** Outside the search, only exclusions without a wildcard were followed. Each place knew only its own paths.

**Fix.** An exclusion's wildcards are expanded as a shell would, and what they name is followed. Where two places overlap, in folders or in a bucket, each file that is read is also judged by its name in the other.
Below `**` only a link above it is followed. Walking for the others would read the names of the whole input for each source, since `**/*_resend*` is the usual exclusion. The search itself sees the links in its own folders.

**Cost.** One reading of the names of each folder in which an exclusion has a wildcard. Only places that overlap add work for each file.

**Test.** `LeftOutTest.anExclusionWithAWildcardHoldsUnderEveryNameOfAFile` and `anExclusionHoldsInAMountThatHasTheSameFile`
