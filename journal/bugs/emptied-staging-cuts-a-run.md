# Emptying the staging could show a part of a run

**Found by** a review of release 0.9.0 (by a model).

**How it showed.** A file that was deleted just before the rename was missing from the visible run, until its publisher took that back.

**Cause.** The draft lay in the staging.

**Fix.** It lies in the sibling `WAREHOUSE.drafts`, where its hard links outlive the staging.

**Rejected.** The review proposed `.reckon`. A recursive glob over the warehouse would then meet half a draft in every ordinary night.

**Test.** `FolderWarehouseTest.aReaderNeverSeesAPart...`.
