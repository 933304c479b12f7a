# The repeat of a report was refused as another request

- **Found by** an independent tester (a model), under load and then without any fault. 0.14.0 has the same rule, but did not show it in ten tries.
- **How it showed.** A report was submitted twice, about when the first night that it reads was published. One copy got exit 2 for "other SQL, variables or input files".
- **Cause.** One copy was bound before the publication and had no plan, and the other had one. The ledger cannot compare the two.
  The leader can, but only if it knows of the key's run when it begins. Listing the input of a run without a plan has made that moment longer.
- **Fix.** A submission that is refused after its key has got a run meanwhile begins again, now as a repeat of that run.
- **Cost.** A rival that really differs is planned twice before it is refused.
- **Test.** `RivalSubmissionsTest`. Its copies race, and without the fix it failed in its second round.
- **What failed.** A slow constant in a later statement was meant to hold the first copy in that moment. That test passed without the fix too.
  The first fix looked again only after exit 2. The fourth repeat of the test showed a copy that had failed to bind before the publication, and got 409.
