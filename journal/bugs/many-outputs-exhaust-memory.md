# Many requests for a run's output ended the coordinators for memory

**Found by** an independent tester (a model). It came with 0.6.0.

**How it showed.** 150 clients asked for the output of one run of 80 MB on S3. The leader ran out of memory, and then the next.

**Cause.** Each request read 32 files at a time, and nothing bounded the requests.

**Fix.** Four reads of whole runs go on at once. Requests that wait for the same run share a read, which begins after they have asked, so none gets an older verdict.

At first one run could take all four places, and a second tester (a model) saw a small run wait for them. Each run now has one read at a time.

**Cost.** The output of a small run can wait behind four different large ones. A request can wait for a read of its run that has begun, and so take twice as long.

**Test.** `SharedReadsTest` holds the rule. It was written with the fix; the tester's case was rerun on real processes.
