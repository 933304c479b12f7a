# A run without a plan read files that came after its admission

**Found by** comparing the manual with itself (by a model): the promises say that input is pinned at admission.

**How it showed.** A report was submitted while the first night ran, and counted a file that came later. A file that was changed or deleted meanwhile passed without a word, and an Iceberg table gave its later snapshot.

**Cause.** Such a run cannot be bound until the table that it reads exists, and only binding listed the input.

**Fix.** Paths are constants, which need macros but no columns. So `NamedSources` finds all sources without binding a query. Admission surveys them, and stores each file's version and each
table's snapshot with the request (`AdmittedListing`). At its turn the run sees only those files, also when it chooses and types its folders, and fails if one that it reads has changed or gone.
A repeat with other files no longer joins the run, since it would be told "published" of files that were left out.

**Weighed.**

| Option | Verdict |
|---|---|
| Leave out files by their time of change | It trusts the sender's clock. |
| Keep what the failed binding had pinned | It lacks the sources of later statements, and all of them if `claimed` fails first. |
| Treat the listing as a first plan's pins | The folders of pinned files are never ruled out, so a damaged file of last year would fail the run. |
| Refuse such a reader | It refuses an ordinary first night. |

**A regression.** A tester (a model) put a dangling link into an old day's folder, which failed the whole listing and refused the night. A search that fails is now halved until the folder is found, and that folder
fails the run only if it is wanted. The same scene showed an older fault: a folder that Databricks was still writing hid why the pipeline did not bind, so the night was refused instead of queued.

**Costs.** The request has stored format 2. One of format 1 is still read, and lists at its turn. The listing covers all folders, since the filters are not known yet.
Until the run has a plan, a repeat cannot be compared if any listed file differs, even in a folder that will be ruled out. Input that is missing at admission now refuses the run, as it does any other.

**Test.** Six cases of `UnplannedRunsTest`, which failed before, and `OpenRunCases.aRunWithoutAPlanKeepsTheSnapshotOfItsAdmission`.
