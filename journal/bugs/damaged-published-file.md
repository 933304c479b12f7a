# Damage in a published file was handed on

**Found by** reading the design, which admitted it.

**How it showed.** A bit was flipped in a published file of over 32 MiB, which kept its size and time. A pipeline read it through
`published/` and published other values. `output` and a repeat of the key named the file with exit 0, whatever its size.

**Cause.** The leader read a file whole only once, and only within an allowance. Scans check the checksums of pages, but DuckDB,
which writes the tables with nested and rare types, gives pages none. `output` compared only sizes.

**Fix.** `output` and a repeat read every byte. At a reader's admission the end of each file is always compared. A file is spared the rest
only if that end holds its whole footer and names Reckon's own writer, whose pages the scans check.

That reasoning was first wrong. A test that flips every bit of a small file found two faults of the reader, which hit input files too.
After a header that hid its page's rows it went on into the next column's pages, if those were small. And it took a page whose encoding had been lost
for a PLAIN one. Both now fail by name.

An independent tester (a model) then found two faults of the longer read. A client polled a deposed leader with a hung mount for ever, and a repeat whose
store went away meanwhile was told that its published run had failed. The read now ends with the term, and that repeat is told to try again.

**Rejected.** Reading every file whole at each admission is simpler. But a night that leaves out earlier bills would read all columns of all
history through one machine, where its scans read one column on all workers.

**Cost.** `output` takes as long as the leader needs to read the run, so the command now polls. Files that DuckDB wrote are read whole each time
that a reader is planned. Every other file costs a read of 64 KiB.

**Damage after admission.** A reader that waited behind another run published from a file of DuckDB's that had decayed meanwhile. The plan now
carries each published file's checksum, and a scan compares the whole file before it gives a row, unless Reckon's writer made it. Comparing at the
scan's end would spare a second download from S3, but a scan under a limit has no end. Each task that has a part of such a file reads all of it:
one column of 300 MB in the page cache took 0.28 s instead of 0.26 s. The cost on S3 was not measured.

**Left.** Parquet has no checksum for a page's header of some 25 bytes. `DamagedOutputTest` flips each bit of some, and none changes a value
unnoticed; two bits that turn one valid encoding into another could. Release 0.1.0 recorded no checksums of files.

**Test.** `DamagedOutputTest`, `LateDamageTest`, `CustodyTest.clientOfAReadThatHangs...`, `RefusedWritesTest.repeatThatCannotRead...`.
