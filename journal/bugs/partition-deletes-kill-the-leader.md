# Deletes of a whole partition filled the leader's heap

**Found by** an independent tester (a model).

**How it showed.** Counting an Iceberg table with 2,000 data files and 1,000 files of position deletes in one partition ended the leader.

**Cause.** The plan had a record with both paths for each pair of a data file and a file of deletes.

**Fix.** A source lists each shared file of deletes once, and a data file names ranges of their numbers. Deletes of a single file keep their
form, so stored plans are still read.

**Test.** `PartitionDeletesCases`

**Limit.** A worker still opens each of a partition's files of deletes for each data file.
