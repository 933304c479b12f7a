# What became of the faults that 0.9.0 did not list

A reviewer (a model) read the journal and the manual of 0.9.0, and listed the faults that were no row of the known issues. Several had been turned into requirements or definitions without a fix.
The ids are that list's: W is a wrong answer or second bill, L a loss, H a crash or hang, P another promise, and S security. The verdicts are those of 0.13.0, from the developer of each area.

| Id | Verdict |
|---|---|
| W1 | Fixed: `IndexRulesTest.aMisspeltNameAndOtherColumnsAreRefused`, `oneTableOrSeriesOfAStandingOrOpenRunRefusesAFirstIndex`. Open for twins that take one index: `AdoptedNightsTest`, proof in [scope-of-a-skip](scope-of-a-skip.md) |
| W2 | Fixed: `IndexRulesTest.oneTableOrSeriesOfAStandingOrOpenRunRefusesAFirstIndex` |
| W3 | Open: `AdoptedNightsTest.aPipelineWithNeitherNumbersNorAnIndexIsUnguarded`, proof in [limits-of-billing-once](limits-of-billing-once.md) |
| W4 | Open: LostWarehouseTest.noNumberRepeatsIfTheLedgerIsLostToo; proof in [limits-of-the-ledger](limits-of-the-ledger.md) |
| W5 | Fixed for a missing mount and for reused credentials: WarehouseIdentityTest. Open where it equals a first installation: WarehouseIdentityTest.norDoThoseWithNewCredentials...; [bug-init-on-an-unmounted-warehouse](bugs/init-on-an-unmounted-warehouse.md) |
| W6 | Open: KnownInputIssuesTest, [limits-of-input](limits-of-input.md) (proof) |
| W7 | Open beside commas, refused beside other delimiters: KnownInputIssuesTest, [limits-of-input](limits-of-input.md) (proof) |
| W8 | Open: KnownInputIssuesTest, [limits-of-input](limits-of-input.md) (proof) |
| W9 | Open: DifferingCopiesTest, [limits-of-input](limits-of-input.md) (proof) |
| W10 | Fixed: CopiesTest. A link such as `kiel.csv` to `ulm.csv` still counts once, as `latest.csv` must: [bug-equal-file-under-another-name](bugs/equal-file-under-another-name.md) |
| W11 | Unit of time fixed: DamagedParquetTest. Values open: KnownInputIssuesTest, [limits-of-input](limits-of-input.md) (proof) |
| W12 | Fixed: BucketInputTest, [bug-repeat-passes-unread-change](bugs/repeat-passes-unread-change.md) |
| W13 | Fixed: `WindowsAndGroupsTest.noPlanChangesAStatisticOverALargePartition` and `noPlanChangesAFramesEntropyOrEstimate`. Promise 2 has no exception any more. |
| W14 | Fixed by a refusal: `OrderAndIdentityTest.whereDuckDbAloneWouldBeWrongItIsNotAsked` |
| W15 | Fixed, since the reference refuses the form: `OrderAndIdentityTest.whereDuckDbAloneWouldBeWrongItIsNotAsked` |
| W16 | Fixed, in a macro and in a `PIVOT`: `AsReleasedTest.soIsOneInAMacro`. A constant NaN keeps its sign; IEEE 754 leaves that of a computed one open. |
| W17 | Fixed: `ChecksTest.fails` |
| W18 | No bug: a join after numbering repeats the number, as the SQL says and invoice lines need |
| W19 | Fixed: `IndexCommandsTest.publishedKeysAreAdoptedByNameAndOldDuplicatesStayListed`, `IndexUpkeepTest.twoAdoptionsIntoOneIndexAtOnce...`, `aFailedAdoptionsRunIsRetired...` |
| W20 | Fixed: the ledger stores the count; `IndexCommandsTest.publishedKeysAreAdoptedByNameAndOldDuplicatesStayListed` |
| W21 | Fixed: `RebuiltClaimsTest.theManualsMoveToManyNights...` |
| W22 | Fixed by `--drop-keys`: `ReplacingTest`. A day claim without a day filter is the author's choice of key: `ChoiceOfKeyTest` |
| W23 | Fixed in 0.12.0: [bug-new-run-inherits-a-failed-runs-time](bugs/new-run-inherits-a-failed-runs-time.md) |
| W24 | No fix exists in the server: the REST protocol loads each table by itself and names no query, and Spark's cache asks nothing. A pinned namespace and `cache-enabled=false` are the exact ways (docs/iceberg.md). |
| W25 | Fixed: `PinnedSnapshotCases.aCatalogSaysWhichVersionIsCurrent` |
| W26 | Fixed: DamagedOutputTest, UnseenChangesTest. Damage to a file of 0.1.0 before its upgrade cannot be seen, as in W11: [bug-two-bits-in-a-page-header](bugs/two-bits-in-a-page-header.md) |
| L1 | Open: LostWarehouseTest.aStoreThatForgetsWrites...; proof in [limits-of-the-ledger](limits-of-the-ledger.md) |
| L2 | Fixed in 0.12.0: [bug-emptied-staging-cuts-a-run](bugs/emptied-staging-cuts-a-run.md) |
| L3 | Fixed in 0.12.0: S3WarehouseTest, RestoresTest.onS3ALateWrite... |
| L4 | Open: LostWarehouseTest.aStoreThatForgetsWrites...; proof in [limits-of-the-ledger](limits-of-the-ledger.md) |
| L5 | Fixed: WarehouseIdentityTest.numbersAreNotShownUntilTheLogbookHasThem, and for failures FormerLeadersLogTest |
| L6 | Open as W4 if the copy is a whole earlier state (same test and proof). Fixed where its logbook has a hole: CustodyOnEachStoreTest |
| L7 | No bug: an earlier release stops at the label (StoredLedgerTest; also seen with the real 0.12.0 on format 7) |
| H1 | Fixed: StuckRunTest, [passing-a-stuck-run](passing-a-stuck-run.md). Open behind a reader without a plan: LedgerLimitsTest |
| H2 | Fixed for lists and structs: `LargeGroupsTest.rowsWithNullsAreNotComparedInPairs`. Open for a row inside the row: `NestedRowsTest`, [bug-row-in-subquery-hangs](bugs/row-in-subquery-hangs.md) has the attempt. Large range joins were not tried. |
| H3 | Not reproduced: six planned windows of 24 calls with destructors, over 0.5 to 2.8 million rows on 600 MiB, ended no worker (four were cancelled after 45 s). The guard is still an estimate; LargeGroupsTest covers it |
| H4 | Fixed: BindersTest, NodeLimitsTest, [binding-in-a-process](binding-in-a-process.md) |
| H5 | No bug: slow but bounded (1,990 views took a reviewer 24 s); not run again |
| H6 | Fixed: BucketInputTest.aHugeRowGroupIsNotCopiedForASample (the cap of 256 MiB is older; the test is new) |
| H7 | Open: PausedStoreTest.aRunGetsPastUploadsThatHang, [late-uploads](late-uploads.md) |
| H8 | Fixed: PassingFaultsTest |
| H9 | Fixed: `IndexUpkeepTest.aNightStartsAgainWithTheClaimsThatAreAdoptedWhileItRuns`. A first indexed run behind an unindexed one is refused on purpose, with the command to run |
| H10 | Fixed with a deadline: PassingFaultsTest. Open for a submission without one: PatienceTest, [one-patience](one-patience.md) |
| H11 | Fixed: StandstillTest. Open if the leader changes on a dead store beside runs that fill all slots, or while a submission is held: CostlyFaultsTest, [bug-tries-count-as-progress](bugs/tries-count-as-progress.md) |
| H12 | Fixed: `IndexUpkeepTest.anAdoptionThatWaitsHoldsUpNoOther` |
| H13 | Fixed for a lost file: `NamespacesTest.metadataIsMadeAgainOnceOneOfItsFilesIsLost`. The filter on a narrower decimal is [pyiceberg's own fault](bugs/pyiceberg-misfilters-older-nights.md). |
| P1, P3, P8, P9 | Not attempted: speed or scale |
| P2 | Open, not attempted: AcrossLeadersTest asserts today's behaviour |
| P4 | Open, not attempted: CostlyFaultsTest, [lost-choices](lost-choices.md); it costs only time |
| P5 | Not examined: it is speed work |
| P6 | Open, not attempted: such a repeat is refused and sent to `output`. [bug-roll-up-of-retired-nights-cannot-be-repeated](bugs/roll-up-of-retired-nights-cannot-be-repeated.md) |
| P7 | Fixed: OwnedFolderTest |
| S1 | Open: AccessLimitsTest. `LocalCluster` still gives its nodes all roots. Narrower ones would refuse the commands that the manual shows, and an option for them is a feature |
| S4 | Open: `deploy/night.sh` still speaks plain HTTP to its MinIO. It runs only the benchmark, on generated data. `BenchmarkScriptTest` shows it |
| S5 | Open, not tried: it needs another system than Linux; [bug-link-swapped-after-its-check](bugs/link-swapped-after-its-check.md). SwappedLinkTest shows it |
| S2, S3 | Open: `AccessLimitsTest` |
