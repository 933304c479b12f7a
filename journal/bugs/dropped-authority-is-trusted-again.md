# A dropped authority was trusted again after a loss of power

- **Found by** an independent tester (a model).
- **How it showed.** `credentials drop-old` exited with 0, the machine lost power, and `ca.pem` had the leaked authority again. The last step of the other commands on credentials was lost likewise.
- **Cause.** `Certificates` synced each file and renamed it, but never synced the folder. So did the writer of a local cluster's `cluster.json`.
- **Fix.** `Lasting.putInPlace` syncs a draft, renames it, and syncs the folders above. Both use it. The ledger and the warehouse keep their own helpers, which were right: one lies below `stores`, and the other has hooks for faults.
- **Cost.** A few more syncs for each file.
- **Tests.** `CertificatesTest.eachStepEndsWithItsNamesOnTheDisk` records the calls.
