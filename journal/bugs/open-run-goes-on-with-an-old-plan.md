# A night that was open at an upgrade was billed with the old release's cents

- **Found by** an independent tester (a model).
- **How it showed.** A night was queued under 0.17.0 and published by 0.18.0, a cent off from that release's reference. Its record named the new release.
- **Cause.** A plan counted as this release's if it had the same format. That number was raised by hand, and stayed 9 through three releases that changed what a plan means.
- **Fix.** The release's name follows each packed plan, and `AdmittedPlan.decode` refuses any other. It lies outside the deflated record, so the leader tells it without unpacking megabytes. An undecided run then fails and is submitted again, as the changelog had always said. A committed one is planned anew only if it has to be made again, as before.
- **Cost.** Plans have format 10, and 14 more bytes. Every run that is undecided at an upgrade, and has a plan, now fails.
- **Tests.** `AdmissionTest.anOpenRunDoesNotGoOnWithThePlanOfAnotherRelease`.
