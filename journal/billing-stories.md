# Checking billing once: stories, a model and old clusters

[The rules](billed-once.md) came with a predicted outcome for each of 35 stories in which 0.8.0 or an earlier release had billed
twice or refused a sound night, and for each known issue on billing. The predictions were reasoned and never run. A model that had
not written the engine's side turned them into tests on real processes, from the documented interface and the records that hold its messages.

They were seen to fail. On a build that had the ledger's rules, but whose workers compared no ids yet, 52 of 110 cases failed. In
`DisguisedRepeatsTest` that was 16 of 32: each story runs once with a day and once with ids.

## Where a prediction was wrong

| Story | Predicted | What happens |
|---|---|---|
| A run of fees blocks every night | The nights run. | They share a series with the fees, so they are refused until one `index adopt --skip`. After that both pipelines run. |
| A replaced run blocks its rows | It runs. | Tuesday does. But the replacement before it shares no key with the mistaken run, and needs `--again`. |
| Another table replaces an old run | The rule on replacements refuses it. | An old run has no index to carry over. What refuses it is the older check for a common table, which therefore stays. |
| A correction after a retirement | Refused | It is published, and right: `claimed` leaves the retired night's shipments out. Only a pipeline without the anti join is refused. |
| An odd id stops all nights | Refused for its type | With the recipe's declared types, `040` is 40 and the night is published. Without them that night alone is refused. |
| A correction in two months | `--again` is asked for if it shares no key. | It shares all its keys. What refuses it is the older check of the key's month, which stays. |
| One row of a later day under `max(day)` | An index of ids refuses it. | That row is new, so it is billed, and alone. Nothing is billed twice, but the corrections beside it are passed over. |
| Fees replace a wrong night | The refusal goes. | It shares no key, so it needs `--again`. With that it now runs. |
| Old releases | Refused until adopted | True. But a night of 0.4.0 or before has only a hash of its day, so the settlement's upgrade there is two lines and one `adopt --from`. |

A day's claim lets yesterday's events through under today's date unless the SQL filters by that day. `ChoiceOfKeyTest` asserts that
beside the refusal by ids, since the manual warns of it. A pipeline without numbers has no series by which a misspelt index could be noticed.

## Faults found in the engine

| Fault | Found by |
|---|---|
| After fees and freight were allowed to share a series, fees could replace a freight night by a mistyped key, and silently release its shipments. | Reading the rules against each other |
| With two pipelines in one series, the advised `adopt --skip` also skipped the second one's own nights, which could have been adopted exactly. They were then billed again. | Following the messages by hand |
| When claims were lost, the advised `adopt --run` failed because those claims were lost. | `LastingClaimsTest` |
| A night of 0.2.0 that published no id could only be skipped, though its input was there. | `UpgradedExamplesTest` |

All four are mended. For the second, letting each later run retry the skipped ones was rejected: it would bind every old night at each
admission, and overrule an operator who skips to save the work. So `--skip` adopts what is exact first, and asks for `--input` where it needs that.

All lie where an operator's command meets the rules, and none in the comparison of keys. Fourteen kinds of key, from texts
with a NUL to nanoseconds, were each claimed as a constant and from a file, in both orders, and every repeat was refused.

## From story to test

| Story | Test |
|---|---|
| advised variable stays refused | `NextNightsTest.afterAVariableForTheDayIsAdded` |
| any pipeline replaces an old run | `UpgradedExamplesTest.theWeek` |
| day with offset bills twice | `DisguisedRepeatsTest.underAnotherSpellingOfItsDay` |
| edited sql refuses every large night | `NextNightsTest.afterTheSqlReadsAnotherColumn` |
| fee run blocks every night | `NextNightsTest.besideMonthlyFeesInTheirSeriesOnceThatIsRecorded` |
| first release key refused and billed twice | `UpgradedExamplesTest.aDayThatTheDataPicks` |
| known corrected amounts bill twice | `DisguisedRepeatsTest.withEveryAmountCorrected` |
| known replacement in two months | `RecipeTest.aCorrectionDoesNotStandInTwoMonths` |
| late larger depot bills twice | `DisguisedRepeatsTest.besideALargerLateDepotThatHasAReaderOfItsOwn` |
| new column refuses every night | `NextNightsTest.afterTheDepotsAddAColumn` |
| next local day refused | `NextNightsTest.onTheNextDayOfTheRunsOwnClock` |
| old month is billed again | `UpgradedExamplesTest.aMonthsInvoices` |
| other tariff bills twice | `DisguisedRepeatsTest.underAnotherTariffOfALargerPriceList` |
| other zone bills large night twice | `DisguisedRepeatsTest.inAnotherTimeZone` |
| partial replacement bills twice | `RecipeTest.aNightThatIsInvoicedAnewKeepsItsClaims` |
| picked day edit refuses every night | `NextNightsTest.whereTheDataPicksTheDayAndATypeIsWidened` |
| published customers refuse next night | `NextNightsTest.withPublishedCustomersAndRepeatsThatTheFilterDrops` |
| published rates bill twice | `DisguisedRepeatsTest.afterOnePublishedRateIsCorrected` |
| reader option bills twice | `DisguisedRepeatsTest.throughAnotherOptionOfItsReader` |
| replaced run blocks its rows | `NextNightsTest.whoseRowsOnlyAReplacedRunHasBilled` |
| resent night bills twice | `DisguisedRepeatsTest.exportedAgainOrSavedByASpreadsheetOrAsAnotherBatch` |
| retired old night is billed again | `UpgradedExamplesTest.thePipelineOfTheReadme` |
| rollup edit bills twice | `ChoiceOfKeyTest.theMonthRefusesARollUpWithAnotherCheckOrNewRatesOrAFurtherNight` |
| rollup new rates bills twice | `ChoiceOfKeyTest.theMonthRefusesARollUpWithAnotherCheckOrNewRatesOrAFurtherNight` |
| s3 nested column bills twice | `DisguisedRepeatsTest.inAnotherOrderOnS3WithANestedColumn` |
| s3 restore bills month twice | `LastingClaimsTest.andTheRestoreOfAWarehouseOnS3` |
| same table name credits twice | `ChoiceOfKeyTest.theInvoiceRefusesASecondCreditInATableOfTheSameName` |
| stale depot file billed again | `ChoiceOfKeyTest.idsRefuseAStaleFileOfOneDepotAndSayWhichRowsWereBilled` |
| unread column switches guard off | `DisguisedRepeatsTest.withALateFileBesideAValueThatCannotBeDecodedAndIsNotRead` |
| upgrade picked day billed twice | `UpgradedExamplesTest.aDayThatTheDataPicks` |
| usage night refused | `NextNightsTest.ofUsageOrReadingsOrFeesForTheSameCustomers` |
| week correction after retire bills twice | `RecipeTest.aCorrectionLeavesOutTheShipmentsOfARetiredNight` |
| week correction misses late depot | `RecipeTest.aCorrectionNamesTheLateDepotsRunThatItDoesNotCorrect` |
| week odd id stops all nights | `RecipeTest.anOddIdAndAHolidayStopNoLaterNight` |
| welcome fee bills twice | `DisguisedRepeatsTest.withALateFileInAPipelineThatWelcomesNewCustomers` |

Sizes were cut, since no rule depends on them any more: two stories needed over 64 MiB. The story of the local day uses two time
zones in place of a shifted clock, that of the unread column keeps its Latin-1 case, and the one on 0.3.0 runs on four other releases.

| Known issue of 0.8.0 | Now | Test |
|---|---|---|
| A correction passes for the next night | Refused by ids | `ChoiceOfKeyTest.andACorrectionThatLooksLikeTheNextNight` |
| Another series, label, function or date | Refused by ids. A new series with a new index passes. | `ChoiceOfKeyTest.idsRefuseYesterdaysEvents…`, `DisguisedRepeatsTest.inAnotherSeries…`, `.withAgain…` |
| All ids handed out anew | Refused by the day | `ChoiceOfKeyTest.theDayRefusesItsEvents…` |
| Another version of a larger price list | Refused | `DisguisedRepeatsTest.underAnotherTariff…` |
| Nights that share few rows; a lookup by time of export | Refused by ids | `ChoiceOfKeyTest.andOneRowThatTwoLargeNightsShare`, `.idsRefuseWhatALookup…` |
| NULLs, a key that gains columns, windows | Failed or refused | `ChoiceOfKeyTest.aNullInAKey…`, `.aKeyCannotGainColumns`, `.idsRefuseWhatALookup…` |
| A correction swaps a row, or has a retired night's | Refused | `ReplacingTest.aCorrectionSays…`, `.aCorrectionDoesNotBill…` |
| Outside tools see a replaced run | Remains | `ReplacingTest.aToolThatReadsTheWarehouse…` |
| Nights of 0.2.0 | Refused until adopted. That their keys know no time zone remains. | `UpgradeTest`, `UpgradedExamplesTest` |
| A later `until` after a dedup, on a night of 0.6.0 | The same | `ChoiceOfKeyTest.idsRefuseYesterdaysEvents…` has the SQL, and `UpgradedExamplesTest` the releases around it |
| The settlement across days | Remains, with `many-nights.sql` as the way on | `SettlementAcrossNightsTest`, `ExamplesTest` |
| Readings, fees, a new date of invoice and touching windows are refused | They run | `NextNightsTest.ofUsage…`, `.whoseFilterPicks…`, `ReplacingTest.aCorrectionMayHave…`, `.theSecondNightOfFees…` |
| New rows with a NULL need `--again` | They are set aside | `NextNightsTest.ofALateDepot…` |
| Filters that pick other rows beside a check | They run | `NextNightsTest.whoseFilterPicks…` |

## The model

`Rules` keeps runs and their keys in sets. For each submission it gives the reasons to refuse, or else the exact ids and numbers.
A race passes if some order of its submissions explains all answers. The ledger's own tests could run a model much faster, but
would not have the binder, the workers' comparison or the stored claims, so this one talks to a cluster of five processes.

A seed is at least 50 submissions. It picks a day, ids or both, and keys that are integers of two widths, texts or pairs. It starts with up to three
nights without an index, so most seeds also pass through an adoption.

    bin/test -Dquick -pl acceptance -am -Dtest=SeasonsTest -Dsurefire.failIfNoSpecifiedTests=false -Dseasons=40 -Dseasons.first=40

| | Seeds 0 to 39, on `e9678b29` | Seeds 40 to 79, on `2d9ea7b5` |
|---|---|---|
| Submissions | 2,005 | 2,012 |
| Of those, in races | 545 | 488 |
| Published, or a repeated key's result | 1,355 | 1,354 |
| A key was claimed already | 372 | 388 |
| A replacement shared no key; dropped keys; came second | 76; 52; 43 | 81; 37; 43 |
| No index; another index | 19; 32 | 11; 36 |
| A key twice in one run; a NULL; a run's key used | 20; 14; 22 | 18; 20; 24 |
| Retirements in between | 136 | 156 |
| **Answers that differed from the model's** | **0** | **0** |
| Minutes, on a busy machine | 26 | 16 |

The ordinary build runs three seeds, and one in which every submission secretly gets `--allow-duplicates`, which the model must catch.
The model has no faults, `void` or `index forget`. Those are in the fault harness and `LastingClaimsTest`.

## Old clusters

`make-examples.sh` lets a release bill two days with six pipelines, and its folder is kept as an archive of 170 to 520 KB. Building the releases in each
test run would need the repository's history and their dependencies. One archive holds all examples, since starting a cluster costs more than their runs.

## The examples

- **Timed runs replace the last one.** A new day for each would need a new night and a new reference output. `--allow-duplicates` would time a run that skips the check.
- **The many-night settlement has no filter on the day.** With `event_time <= day`, the generator's scans from just after midnight would never be billed, since no later night repeats them.
  It claims freight after the joins with rates and carriers, so that a delivery in suspense can still be billed. Its three anti joins leave the filter on `event_type` free to pass the dedup:
  on 10 million events it shuffled 14 to 15 MB where the day's settlement shuffled 10 to 12 MB, and it waits for one round.
- **Rising ids are the day's number times 10^11, plus the shipment's.** Dense ids would overlap as soon as two nights had different sizes. Without the option, 902 of 902 files had the same bytes as 0.8.0's, on the same DuckDB.
- **The week lost its variable and its table `too_old`.** Both were there because retirement made nights forget.
