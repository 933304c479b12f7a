# A run waited for a lost machine, though a live one had its files

- **Found by** an independent tester (a model).
- **How it showed.** Each file was on two machines. One restarted during admission, and the other was then lost for good. The run stood still until its deadline.
- **Cause.** A [late copy](../late-copies.md) is read only with a voucher, and those came only from reading a pinned copy during the run.
- **Fix.** While a known machine is away, admission has one holder hash each large file that has the fewest copies of its source, unless that is three or more (`EarlyVouchers`).
  The vouchers are part of the pinned source, so they outlive leaders, and no stored format changes.
- **Test.** `LateMachineTest.largeFilesWhoseOnlyHolderIsLostUnreadAreTakenFromTheLateMachineIfTheyAreEqual`, with an equal copy and one that differs in one value.
- **Cost.** Those files are read once more before the run begins, on every night within a day of a machine's last sign of life. With one copy of each file, that is all of them.
- **Wrong guess.** We had [rejected](../one-patience.md) hashing at admission for its cost on every night. But admission knows when a machine is away, and a calm night needs none.

## What is left

A machine that the cluster had not seen in the day before admission gives no such warning (`CostlyFaultsTest`). Nor does a holder that is lost while it hashes leave a voucher.
A queued run that must be planned again, and the commit's look at an unlisted CSV file, still wait for a pinned holder.
