# A delivery exited 0 without its files on a store that ignores conditions

- **Found by** an independent tester (a model).
- **How it showed.** Two runs went to one prefix, and both were "delivered". The files were one's, and the record the other's.
- **Cause.** The winner is picked by `If-None-Match`, and the store was never tried.
- **Fix.** Each attempt writes a hidden probe twice, and refuses the store if both succeed. Success also needs `SHA256SUMS` to be the record's list.
- **Cost.** Three more requests, and such a store is refused.
- **Test.** `PlaceTest.aStoreThatIgnoresConditionsIsRefusedBeforeAnythingShows`.
