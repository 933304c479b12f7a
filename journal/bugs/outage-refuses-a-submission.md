# A restart of the store refused a submission without a deadline

- **Found by** a reviewer (a model), from the manual.
- **How it showed.** With the warehouse's store down, `run` failed after 25 s. A run that was admitted a second earlier would have waited for an hour.
- **Cause.** Admission could not tell an outage from a wrong address, and so waited only if a deadline said that it was worth it.
- **Fix.** The store of a warehouse that the ledger has taken over has the right address, so its outage holds every submission.
- **Test.** `PassingFaultsTest.aSubmissionWithoutADeadlineWaitsForTheStoreOfItsWarehouse`
- **Cost.** If the coordinators are restarted with a wrong endpoint, a submission waits for its hour. `status` names the cause meanwhile.
- **What is left.** Clusters whose warehouse is a folder: see [one-patience](../one-patience.md).
