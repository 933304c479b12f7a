# A committed run that lost its files could not be made again after an upgrade

**Found by** the list of known bugs (F4), and shown with real clusters of 0.5.0 and 0.7.0.

**How it showed.** A run is committed, its staged files are lost, and the cluster is upgraded to a release with another form of plans. The input was
still there, but the run held up all later ones until `reckon void`, and its numbers were a gap.

**Cause.** Only the stored plan could make it again.

**Fix.** The request at the head of a plan has had one form since 0.3.0. The leader plans that anew, over exactly the files in the record of the run's
input and the earlier runs that it saw, and logs the plan with a new execution. The files are compared with that record as for a repeated key, and the
count of numbers with the commit. It takes two changes that the ledger has always had, so no stored format changes.

**Cost.** The rows are those of the new release. Nobody has seen the lost ones. If it refuses the SQL, or the record of the input is lost too, `void` is the way on, as before.

**Tests.** `AdmissionTest.committedRunThatLostItsFilesIsMadeAgainThoughAnEarlierReleasePlannedIt`. Real clusters of 0.3.0, 0.4.0 and 0.5.0 were
upgraded too, with CSV and Parquet input, a copied file, a late file and a pipeline that reads its own bills.
