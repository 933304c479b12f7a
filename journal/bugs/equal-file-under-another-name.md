# An equal file under an unrelated name was billed twice

**Found by** reading the manual, which admitted it. An independent tester (a model) suspected the opposite of links: two depots that were links to one file counted once.

**Cause.** Only related names had their bytes compared. All links to one file passed for other paths to it.

**Fix.** A survey keeps a hash of each file's unpacked start or footer, which it has read anyway. Files that share it are compared in full, and equal ones of
ten rows or more are refused. A run that lists them with `--expect`, or reads `filename`, says that each counts. Two links to one file are refused, and so is a link whose
name differs from its target's only in digits.

**What cannot be fixed.** `upload-8f3a.csv` and `upload-91bc.csv` with `rent,100` are one upload made twice, or the fees of two depots. Refusing those would stop
ordinary nights, so fewer than ten rows count twice. Likewise `kiel.csv` as a link to `ulm.csv` beside it looks just like `latest.csv`, and counts once.

**What went wrong.** The first version lost the hash where workers share a survey, so the leader would have read the start of most objects of a bucket.

**Cost.** A pipeline that removes duplicates itself is now refused a whole file that came twice. Files with one start and size are read at admission.

**Test.** `CopiesTest`, `BucketInputTest.anEqualObjectIsRefusedUnderAnyName`; the rest in `KnownInputIssuesTest`.
