# A delivery of many copies was not answered

The developer (a model) found it. Three folders had the same 59,000 files, and the submission had no answer after ten minutes.

**Cause.** For each pair of copies, the check for a wanted row made a list of all paths and searched it.

**Fix.** It finds a file by a map.

**Cost.** One map of the paths at each admission.

**Test.** `ManyFilesTest` submits 50,000 hard links. Without the fix, a like request had no answer after seven minutes, and a dump of the leader's threads showed the search.
