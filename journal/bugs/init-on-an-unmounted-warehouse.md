# New coordinators on an unmounted warehouse started at 1

**Found by** a review of release 0.9.0 (by a model).

**How it showed.** All coordinators were lost and set up again with `init`, before the mount was back. The next night got the first night's numbers.

**Cause.** Any ledger from `init` made the warehouse's folder and founded a warehouse in it.

**Fix.** There are two signs, in `Founding`. A warehouse always lies below its mount point, so an unmounted one is a missing folder. A new
ledger therefore does not start on a missing folder, unless the parent is itself a mount point or holds the ledger's own folder, where no mount can be missing.
And each coordinator notes in its credentials that they have had a warehouse at this address. A later ledger with those credentials founds none there without `--accept-loss`, also on S3.

**Weighed.** A flag on `init` breaks every set-up script, which then carries the flag into the next loss. "The parent is empty" fails on a mount point with a stray file.

**Wrong guess.** The folder was checked only at the first start. A tester (a model) dropped the mount after that. It is now checked again before founding, and a ledger that
has seen another's warehouse notes that and founds none (`RestoresTest.aNewLedgerThatHasSeen...`).

**Wrong proof.** A warehouse beside the ledger's own folder that was moved away was said to leave the bytes of a first installation. It leaves its staging, which is never made before the
warehouse. So that folder is not made again either, until the operator creates it.

**An explicit word** for every founding was weighed again. `init` is that word already: it is for a new cluster only, and a coordinator that starts without it founds nothing. What is left is an
operator who says it wrongly, with the commands of the first installation. A second flag would be among those commands, so it would refuse only the sound set-up scripts that lack it.

**Left.** New or read-only credentials with an empty S3 prefix, or with a folder that someone has made, are the same bytes as a first installation. Only `--last-seen` tells them apart.
A second reading found no sign either: the old workers and clients cannot reach coordinators with new credentials, and another warehouse in the same bucket is ordinary.
A place into which a restore has copied anything but the identity [is told apart](init-during-a-restore.md).

**Test.** `WarehouseIdentityTest.coordinatorsThatAreSetUpAfresh...` and `.norDoThoseWhoseCredentials...`.
