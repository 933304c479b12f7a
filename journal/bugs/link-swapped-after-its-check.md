# A link that was swapped after its check led to a node's state

- **Found by** a developer (a model), from reading. It takes the right to write to the input.
- **How it showed.** A survey gave the first line of a worker's file as a header.
- **Cause.** The listing, the check and the opening each followed the links anew.
- **Fix.** The listing keeps the real path that it found, and that is checked. `HeldFile` takes hold of the file, asks Linux for its path, and opens it only if the two agree.
  Samples and scans need no such step, since they read only a file with the fingerprint that the survey found.
- **Nested Parquet columns** were still read by DuckDB by their path, after the fingerprint was compared, and so were samples and direct reads. All now
  go through the held file: DuckDB gets a link to it in the temporary folder. A copy of the columns would do on any system, but could fill that folder.
- **Cost.** One more descriptor for each open input file. A scan of 6 million nested rows took 3.5 s instead of 3.4 s.
- **What stays.** Other systems than Linux open the path plainly. `SwappedLinkTest` shows it in a process that is given another system's name, and is expected to fail.
  A second look at the path would only narrow the gap, and DuckDB opens files by name. Closing it needs each system's own calls, and we had no such system to try them on.
- **Test.** `InputRootsTest.aLinkThatIsSwappedAfterTheCheckLeadsToNoNodesState`, and `duckDbReadsTheFileThatWasChecked`, each for a file and for its folder.
