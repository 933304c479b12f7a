package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.ledger.Run.State;
import reckon.plan.KeyColumn;
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.plan.Retention;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.Type;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.night.Night;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

class IndexRulesTest {
    private static final Waivers AGAIN = new Waivers(false, true);
    private static final Claims IDS = new Claims("ids", List.of(new KeyColumn("id", Type.BIGINT)), null, null, 0);

    private Scripted ledger = new Scripted("id");
    private int entries;

    @Test
    void aDayIsRefusedAtAdmissionAndOnlyAllowDuplicatesWaivesItOnce() {
        bill("monday", declares(day("1")));
        refuse(profile(null, AGAIN, day("1")), "(1) by 'monday'");
        bill("twice", profile(null, new Waivers(true, false), day("1")));
        refuse(declares(day("1")), "'monday' and 'twice'");
        refuse(profile("twice", Waivers.NONE, day("1")), "(1) by 'monday'");
        bill("fix", profile("twice", new Waivers(true, false), day("1")));
    }

    @Test
    void aQueuedDayIsJudgedAtItsTurnWithoutANewPlan() {
        List.of("dies", "monday", "twin").forEach(key -> admit(key, declares(day("1"))));
        admit("tuesday", declares(day("2")));
        ledger.apply(new Command.Cancel("dies"));
        publish("monday");
        assertThat(ledger.run("twin").result().refused()).isTrue();
        assertThat(ledger.run("twin").result().error()).contains("by 'monday'");
        publish("tuesday");
        assertThat(ledger.run("tuesday").rounds()).isEqualTo(1);
    }

    @Test
    void withoutAnIndexASecondRunNeedsAgainAndNoRunOfTheSeriesMayDeclareOne() {
        bill("first", declares());
        refuse(declares(), "'first'", "CREATE UNIQUE INDEX", "--again");
        bill("fix", profile("first", Waivers.NONE));
        bill("second", profile(null, AGAIN));
        amend(List.of(new Amendment.Adopted("second", day("2"))));
        refuse(profile(null, AGAIN), "'second'", "CREATE UNIQUE INDEX days ON your_table (day);");
    }

    @Test
    void aComputedSeriesIsJudgedAtTheCommitAndUsesNoNumbers() {
        bill("first", declares(day("1")));
        admit("second", profile(null, new IndexUse(List.of(), List.of(), List.of(), List.of(""), AGAIN)));
        ledger.assertRefused(commit("second"), "does not declare");
        assertThat(ledger.run("second").result().refused()).isTrue();
        assertThat(ledger.view().series()).isEqualTo(Map.of("INV", 1L));
    }

    @Test
    void aComputedSeriesConcernsOnlyTheRunsThatItsPrefixAllows() {
        bill("old", declares());
        for (String prefix : List.of("IN", "CRN-")) {
            var use = new IndexUse(List.of(IDS), List.of(), List.of(), List.of(prefix), Waivers.NONE);
            assertThat(gaps(new RunProfile(true, List.of("other"), List.of(), null, null, use), "ids"))
                    .hasSize(prefix.equals("CRN-") ? 0 : 1);
        }
    }

    @Test
    void aMisspeltNameAndOtherColumnsAreRefused() {
        bill("monday", declares(day("1")));
        RunProfile misspelt = declares(constant("dais", "day", "1"));
        refuse(misspelt, "unique index days");
        refuse(declares(constant("days", "night", "2")), "(day VARCHAR)", "(night VARCHAR)");
        assertThat(gaps(declares(day("2"), IDS), "ids")).containsExactly(ledger.run("monday"));
    }

    @Test
    void skippingOldRunsDoesNotLetTheirPipelineGoOn() {
        bill("old", declares());
        refuse(declares(day("1")), "'old'", "reckon index adopt");
        skipAll("days");
        bill("monday", declares(day("1")));
        assertThat(indexes().skippedBy(ledger.run("old"))).containsExactly("days");
        refuse(profile(null, AGAIN), "does not declare");
    }

    @Test
    void oneExceptionEachLetsTwoPipelinesShareASeriesForGoodButNotReplaceEachOther() {
        bill("night-1", declares(day("1")));
        refuse(declares(IDS), "--run 'night-*' --skip");
        skip("night-1", declares(IDS), "night-*");
        bill("month-1", declares(IDS));
        refuse(declares(day("2")), "--run 'month-*' --skip");
        skip("month-1", declares(day("2")), "month-*");
        bill("night-2", declares(day("2")));
        bill("month-2", declares(IDS));
        ledger.assertRefused(ledger.admission("night-3", "night-3", true, declares(day("2"))), "by 'night-2'");
        refuse(profile("night-2", Waivers.NONE, IDS), "unique index days");
        refuse(profile(null, AGAIN), "does not declare");
    }

    @Test
    void aReplacementDeclaresItsPredecessorsIndexesAndTakesNoOtherRunsKeys() {
        bill("monday", declares(day("1")));
        refuse(profile("monday", AGAIN), "unique index days");
        bill("tuesday", declares(day("2")));
        refuse(profile("monday", AGAIN, day("2")), "by 'tuesday'");
        refuse(profile("monday", Waivers.NONE, day("3")), "shares no key", "--again");
    }

    @Test
    void aReleasedKeyIsFreeOnlyOnceTheReplacementIsVisible() {
        bill("monday", declares(day("1")));
        admit("void", profile("monday", AGAIN, day("2")));
        admit("early", declares(day("1")));
        ledger.apply(commit("void"));
        assertThat(ledger.run("early").state()).isEqualTo(State.QUEUED);
        ledger.apply(new Command.MarkVoid(ledger.run("void").id(), new WarehouseMark("w", 1, 1), false));
        assertThat(ledger.run("early").result().error()).contains("by 'monday'");

        admit("fix", profile("monday", AGAIN, day("2")));
        admit("late", declares(day("1")));
        publish("fix");
        publish("late");
    }

    @Test
    void aRunWithoutNumbersWaitsForItsIndexAndStartsOnlyWithAPlanThatSawTheClaims() {
        admit("first", declares(IDS));
        ledger.admit("second", declares(IDS));
        ledger.apply(commit("first"));
        assertThat(ledger.view().obstacleOf(ledger.run("second")))
                .contains("run 'first', with which it shares an index");
        ledger.apply(new Command.MarkPublished(ledger.run("first").id(), null));
        assertThat(ledger.run("second").state()).isEqualTo(State.QUEUED);
        ledger.replan("second");
        assertThat(ledger.run("second").state()).isEqualTo(State.RUNNING);
    }

    @Test
    void aRunWhoseWorkersComparedWithOtherClaimsRunsAgain() {
        bill("old", declares());
        skipAll("ids");
        admit("tonight", declares(IDS));
        amend(List.of(new Amendment.Adopted("old", IDS.writtenAs(filesOf("old")))));
        ledger.assertRefused(commit("tonight"), "QUEUED");
        ledger.replan("tonight");
        publish("tonight");
    }

    @Test
    void aRunThatIsMadeAgainNamesItsNewClaimFiles() {
        admit("night", declares(IDS));
        ledger.apply(commit("night"));
        String id = ledger.run("night").id();
        ledger.apply(new Command.MakeAgain(id, 1, 0));
        ledger.apply(new Command.Publish(
                id, 1, 1, new TreeMap<>(), new TreeMap<>(Map.of("INV", 1L)), filesOf("anew"), "{}"));
        assertThat(ledger.view()
                        .unpublished()
                        .getFirst()
                        .receipt()
                        .profile()
                        .use()
                        .claims())
                .containsExactly(IDS.writtenAs(filesOf("anew")))
                .isEqualTo(ledger.run("night").profile().use().claims());
    }

    @Test
    void laterRunsCountFromTheFirstOfAReplacedLine() {
        bill("sunday", declares(IDS));
        bill("monday", declares(IDS));
        bill("tuesday", declares(IDS));
        bill("fix", profile("monday", Waivers.NONE, IDS));
        IndexHistory history = indexes().history("ids", "next", "fix");
        assertThat(history.standing()).extracting(IndexHistory.Held::run).containsExactly("sunday", "tuesday");
        assertThat(history.replaced().claims()).isEqualTo(IDS.writtenAs(filesOf("fix")));
        assertThat(history.later()).containsExactly("tuesday");
        assertThat(indexes().earlierThan("tuesday", List.of("tuesday", "fix"))).containsExactly("fix");
        assertThat(indexes().earlierThan("fix", List.of("sunday", "monday", "tuesday", "fix")))
                .containsExactly("sunday");
    }

    @Test
    void claimsOutliveRetirementAndTheLedgerUntilTheyAreForgotten() {
        bill("monday", declares(day("1")));
        ledger.apply(new Command.Retire("monday", true));
        refuse(declares(day("1")), "by 'monday'");

        List<Receipt> retired = Lists.map(ledger.receipts, each -> each.with(Retention.RETIRED));
        ledger = new Scripted("new");
        ledger.apply(new Command.CatchUp(retired));
        refuse(declares(day("1")), "by 'monday'");

        amend(List.of(new Amendment.Forgotten("monday", "days")));
        refuse(profile(null, AGAIN), "does not declare");
        bill("again", declares(day("1")));
    }

    @Test
    void amendmentsCountInTheLogbooksOrderHoweverTheyAreLearnt() {
        bill("old", declares());
        var adopted = new Amendment.Batch(1, 9, List.of(new Amendment.Adopted("old", day("1"))));
        var forgotten = new Amendment.Batch(2, 3, List.of(new Amendment.Forgotten("old", "days")));
        ledger.apply(new Command.Amend(List.of(forgotten, adopted, adopted), null));
        assertThat(ledger.view().amendments()).containsExactly(adopted, forgotten);
        assertThat(indexes().heldBy(ledger.run("old"))).isEmpty();
        var skipped =
                new Amendment.Batch(2, 4, indexes().skipsOf(ledger.run("old"), scopeOf(declares(day("1")), null)));
        ledger.apply(new Command.Amend(List.of(skipped), null));
        bill("again", declares(day("1")));
    }

    /** The backfill may have left out what tonight had claimed, so a correction of tonight must not drop that. */
    @Test
    void aRunThatWasPassedComesAfterTheHigherOneAlsoInARebuiltLedger() {
        ledger.apply(ledger.admission("backfill", "", true, declares(day("1"))).on(Terms.of(Priority.LOW)));
        bill("tonight", declares(day("2")));
        publish("backfill");
        assertThat(indexes().earlierThan("backfill", List.of("tonight", "backfill")))
                .isEmpty();
        Scripted rebuilt = new Scripted("rebuilt");
        rebuilt.apply(new Command.CatchUp(ledger.receipts));
        for (Scripted each : List.of(ledger, rebuilt)) {
            Indexes indexes = each.view().published().indexes();
            assertThat(indexes.history("days", null, "tonight").later()).containsExactly("backfill");
            assertThat(indexes.history("days", null, "backfill").later()).isEmpty();
        }
    }

    @Test
    void theLoserOfTwoCorrectionsIsToldOfTheWinner() {
        bill("monday", declares(day("1")));
        List.of("wins", "loses").forEach(key -> admit(key, profile("monday", Waivers.NONE, day("1"))));
        publish("wins");
        assertThat(ledger.run("loses").result().error()).contains("already replaced by 'wins'");
    }

    @Test
    void aCorrectionStaysInItsMonthHoweverItsKeyIsSpelt() {
        bill("night-2027-01-31", declares(day("1")));
        RunProfile correction = profile("night-2027-01-31", Waivers.NONE, day("1"));
        for (String key : List.of(
                "fix-2027-02-01",
                "20270201",
                "202702010900",
                "2027/2/1",
                "01.02.2027",
                "night-2027-01-31-of-2027-02")) {
            ledger.assertRefused(ledger.admission(key, "", true, correction), "two months");
        }
        bill("fix-20270131", correction);
        bill("2027-03-31-run-2027-04-01", declares(day("2")));
        RunProfile ofTwoDates = profile("2027-03-31-run-2027-04-01", Waivers.NONE, day("2"));
        ledger.assertRefused(ledger.admission("2027-04-01-run-2027-04-02", "", true, ofTwoDates), "two months");
        bill("2027-03-31-run-2027-04-02", ofTwoDates);
    }

    @Test
    void aWarningOfTheSameNameMakesNoPipelinesAlike() {
        List<String> large = List.of("large");
        bill("usage", new RunProfile(true, List.of("usage", "large"), List.of(), null));
        List<String> fees = List.of("fees", "large");
        refuse(new RunProfile(true, fees, List.of(), "usage").warningIn(large), "writes none of them");
        assertThat(gaps(pipeline(fees, "FEE", IDS).warningIn(large), "ids")).isEmpty();
        bill("usage-b", new RunProfile(true, List.of("usage", "large"), List.of(), "usage").warningIn(large));
    }

    @Test
    void aNewIndexNeedsTheClaimsOfANightThatReadOnlyOtherRuns() {
        Night withoutFiles = new Night("UTC", "", "", new TreeMap<>(), new TreeMap<>(), "");
        bill(
                "january",
                new RunProfile(true, List.of("invoices"), List.of("load/rows/*.parquet"), null).billing(withoutFiles));
        refuse(pipeline(List.of("invoices"), "FEB", IDS), "'january'");
    }

    @Test
    void aTableOfRejectsMakesNoPipelinesAlike() {
        bill("usage", new RunProfile(true, List.of("usage", "reject_errors"), List.of(), null));
        List<String> fees = List.of("fees", "reject_errors");
        refuse(new RunProfile(true, fees, List.of(), "usage"), "writes none of them");
        assertThat(gaps(pipeline(fees, "FEE", IDS), "ids")).isEmpty();
    }

    @Test
    void oneTableOrSeriesOfAStandingOrOpenRunRefusesAFirstIndex() {
        admit("old", pipeline(List.of("lines", "totals"), "CRN"));
        for (int look = 0; look < 2; look++) {
            assertThat(ledger.run("old").state().isUndecided()).isEqualTo(look == 0);
            for (RunProfile edited : List.of(
                    pipeline(List.of("LINES", "report"), "NEW", day("1")),
                    pipeline(List.of("renamed"), "CRN", day("1")))) {
                ledger.assertRefused(ledger.admission("edited", "", false, edited), "--run old");
            }
            if (look == 0) {
                publish("old");
            }
        }
        assertThat(gaps(pipeline(List.of("fees"), "FEE", day("1")), "days")).isEmpty();
    }

    @Test
    void anIndexThatIsPutBackNeedsTheNightsBetween() {
        bill("skipped", declares(day("0")));
        skipAll("days", "ids");
        bill("monday", declares(day("1"), IDS));
        skipAll("days");
        bill("tuesday", declares(day("2")));
        refuse(declares(day("3"), IDS), "--run tuesday");
        assertThat(new Gaps(ledger.view().published(), "ids").all())
                .containsExactly(Map.entry(ledger.run("tuesday"), true));
    }

    @Test
    void aPatternSkipsTheLaterRunsOfAnotherPipeline() {
        RunProfile fees = pipeline(List.of("invoices", "fees"), "INV", IDS);
        bill("fees-1", fees);
        skip("fees-1", declares(day("1"), IDS), "fees-*");
        bill("monday", declares(day("1"), IDS));
        skip("monday", fees, null);
        bill("fees-2", fees);
        bill("tuesday", declares(day("2"), IDS));
        bill("wednesday", fees);
        refuse(declares(day("3"), IDS), "1 run(s)", "--run wednesday");
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"night-*", "*"})
    void aSkipOfItsOwnOldNightDoesNotCoverAReturnToTheOldFile(String pattern) {
        RunProfile old = pipeline(List.of("invoices", "summary"), "OLD");
        ledger.publish("night-1", old);
        skip("night-1", declares(day("2")), pattern);
        bill("night-2", declares(day("2")));
        ledger.publish("night-3", old);
        refuse(declares(day("3")), "1 run(s)", "--run night-3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lines", "lines,other"})
    void oneCommonTableNamesANightBetween(String tables) {
        List<String> own = List.of("lines", "invoices");
        bill("monday", pipeline(own, "INV", day("1")));
        ledger.publish("tuesday", pipeline(List.of(tables.split(",", -1)), "OTHER"));
        refuse(pipeline(own, "INV", day("2")), "--run tuesday");
    }

    @Test
    void aRegionThatSwitchesToItsNeighboursIndexNeedsAllItsNightsInIt() {
        List<String> tables = List.of("invoices");
        bill("north-1", declares(day("1")));
        skip("north-1", pipeline(tables, "SOUTH", IDS), "north-*");
        for (int night = 1; night <= 3; night++) {
            ledger.publish("south-" + night, pipeline(tables, "SOUTH", IDS));
            skip("south-1", declares(day("1")), "south-*");
            bill("north-1" + night, declares(day("1" + night)));
        }
        refuse(pipeline(tables, "SOUTH", day("4")), "--run south-1 --run south-2 --run south-3");
    }

    @Test
    void anUpgradeAsksOnlyForTheRunsThatNoOldNightHasPassed() {
        for (String day : List.of("1", "2")) {
            var ofFormat5 =
                    new IndexUse(List.of(day(day)), List.of(), List.of("INV"), List.of(), Waivers.NONE, 0L, null);
            bill("night-" + day, profile(null, ofFormat5));
            ledger.publish("fees-" + day, pipeline(List.of("invoices"), "FEE"));
            skip("fees-" + day, declares(day(day)), null);
        }
        loseTheAmendments();
        refuse(declares(day("3")), "1 run(s)", "--run fees-2");
    }

    @Test
    void anOldSkipAtTheRenamingOfAnIndexDoesNotCoverAReturnToIt() {
        bill("monday", pipeline(List.of("invoices"), "OTHER", day("1")));
        amend(List.of(new Amendment.Skipped("monday", "ids")));
        ledger.publish("tuesday", pipeline(List.of("invoices"), "OTHER", IDS));
        refuse(pipeline(List.of("invoices"), "OTHER", day("2")), "--run tuesday");
    }

    @Test
    void aNightThatAnEarlierReleaseOverlookedExcusesNoLaterOne() {
        RunProfile stripped = new RunProfile(true, List.of("invoices"), List.of(), null, null, IndexUse.NONE);
        List<String> tables = List.of("invoices", "lines");
        ledger.publish("monday", stripped);
        skip("monday", pipeline(tables, "INV", day("2")), null);
        var ofFormat5 = new IndexUse(List.of(day("2")), List.of(), List.of("INV"), List.of(), Waivers.NONE, 0L, null);
        bill("tuesday", new RunProfile(true, tables, List.of(), null, null, ofFormat5));
        // Without the skip, this is the history that such a release left.
        loseTheAmendments();

        ledger.publish("wednesday", stripped);
        refuse(pipeline(tables, "INV", day("3")), "1 run(s)", "--run wednesday");
    }

    @Test
    void pipelinesThatAnEarlierReleaseLetRunSideBySideNeedAPatternEach() {
        List<String> fees = List.of("invoices", "fees");
        bill("monday", declares(day("1")));
        amend(List.of(new Amendment.Skipped("monday", "ids")));
        ledger.publish("fees-1", pipeline(fees, "FEE", IDS));
        refuse(declares(day("2")), "--run 'fees-*' --skip");
        skip("fees-1", declares(day("2")), "fees-*");
        bill("night-2", declares(day("2")));
        refuse(pipeline(fees, "FEE", IDS), "--run 'night-*' --skip");
        skip("night-2", pipeline(fees, "FEE", IDS), "night-*");
        ledger.publish("fees-2", pipeline(fees, "FEE", IDS));
        bill("night-3", declares(day("3")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"invoices", "invoices,fees", "invoices,freight"})
    void aPipelineThatJoinsAnothersIndexNeedsItsOwnOldNights(String tables) {
        List<String> freight = List.of("invoices", "freight");
        List<String> fees = List.of(tables.split(",", -1));
        bill("monday", pipeline(freight, "INV", day("1")));
        ledger.publish("fees-1", pipeline(fees, "FEE"));
        skip("fees-1", pipeline(freight, "INV", day("2")), "fees-*");
        ledger.publish("fees-2", pipeline(fees, "FEE"));
        bill("tuesday", pipeline(freight, "INV", day("2")));
        refuse(pipeline(fees, "FEE", day("3")), "--run fees-1 --run fees-2");
    }

    @Test
    void aNightUnderAMisspeltIndexIsNamedOnceThatIsMended() {
        bill("monday", declares(day("1")));
        skip("monday", declares(constant("dais", "day", "2")), "*day");
        bill("tuesday", declares(constant("dais", "day", "2")));
        refuse(declares(day("2")), "--run tuesday");
    }

    @Test
    void aReplacementWithoutAnyIndexIsNotAdvisedToSkip() {
        bill("monday", declares(day("1")));
        refuse(profile("monday", AGAIN), "given up only for another");
    }

    @Test
    void aRegionWithAnIndexOfItsOwnNeedsItsNightsInOneThatItJoins() {
        List<String> tables = List.of("invoices");
        bill("north-1", declares(day("1")));
        skip("north-1", pipeline(tables, "SOUTH", constant("south", "day", "1")), null);
        ledger.publish("south-1", pipeline(tables, "SOUTH", constant("south", "day", "1")));
        skip("south-1", declares(day("2")), null);
        bill("north-2", declares(day("2")));
        refuse(pipeline(tables, "SOUTH", day("3"), constant("south", "day", "2")), "--run south-1");
    }

    @Test
    void aNightWhoseAdoptionIsLostIsAskedForAgain() {
        List<String> tables = List.of("invoices", "lines");
        bill("monday", declares());
        amend(List.of(new Amendment.Adopted("monday", day("1"))));
        ledger.publish("tuesday", pipeline(tables, "NEW", day("2")));
        ledger.publish("wednesday", pipeline(tables, "NEW"));
        amend(List.of(new Amendment.Adopted("wednesday", day("3"))));
        ledger.publish("thursday", pipeline(tables, "NEW", day("4")));
        loseTheAmendments();
        refuse(pipeline(tables, "NEW", day("1")), "--run monday --run wednesday");
    }

    @ParameterizedTest
    @ValueSource(strings = {"invoices,lines,totals", "invoices", "invoices,items"})
    void alsoIfTheIndexCameBackWithOtherTables(String later) {
        List<String> tables = List.of("invoices", "lines");
        List<String> edited = List.of(later.split(","));
        ledger.publish("monday", pipeline(tables, "INV", day("1")));
        ledger.publish("tuesday", pipeline(tables, "NEW"));
        amend(List.of(new Amendment.Adopted("tuesday", day("2"))));
        ledger.publish("wednesday", pipeline(edited, "INV", day("3")));
        loseTheAmendments();
        refuse(pipeline(edited, "INV", day("2")), "--run tuesday");
    }

    @Test
    void aPatternOfAdoptedNightsExcusesNoLaterOne() {
        List<String> tables = List.of("invoices");
        ledger.publish("january-1", pipeline(tables, "OLD"));
        ledger.publish("january-2", pipeline(tables, "OLD"));
        amend(List.of(new Amendment.Adopted("january-2", day("2"))));
        skip("january-1", pipeline(tables, "INV", day("3")), "january-*");
        ledger.publish("february-1", pipeline(tables, "INV", day("3")));
        ledger.publish("january-late", pipeline(tables, "OLD"));
        refuse(pipeline(tables, "INV", day("4")), "1 run(s)", "--run january-late");
    }

    @ParameterizedTest
    @CsvSource({"fees, OLD, INV", "invoices fees, OLD, INV", "invoices, FEE, FEE"})
    void aPatternWaitsForItsOwnPipelinesNightInASharedIndex(String names, String oldSeries, String series) {
        List<String> tables = List.of(names.split(" ", -1));
        RunProfile old = pipeline(tables, oldSeries);
        bill("monday", declares(day("1")));
        ledger.publish("fees-1", old);
        skip("fees-1", pipeline(tables, series, day("2")), "fees-*");
        ledger.publish("fees-2", old);
        refuse(pipeline(tables, series, day("2")), "1 run(s)", "--run fees-2");
    }

    @Test
    void aSkipOfItsOwnPastDoesNotStandInForALostAdoption() {
        bill("night-1", declares());
        skip("night-1", declares(day("2")), "night-*");
        bill("night-2", profile(null, AGAIN));
        amend(List.of(new Amendment.Adopted("night-2", day("2"))));
        bill("night-3", declares(day("3")));
        loseTheAmendments();
        skip("night-1", declares(day("2")), "night-*");
        refuse(declares(day("2")), "1 run(s)", "--run night-2");
    }

    @Test
    void aPatternOutlastsTheMonthsOfASharedSeries() {
        List<String> tables = List.of("invoices");
        List<String> fees = List.of("invoices", "fees");
        ledger.publish("fees-1", pipeline(fees, "INV-1", IDS));
        var scope = new Amendment.Scope("fees-*", tables, List.of(), List.of("INV-"), List.of("days"));
        amend(indexes().skipsOf(ledger.run("fees-1"), scope));
        ledger.publish("night-1", pipeline(tables, "INV-1", day("1")));
        skip("night-1", pipeline(fees, "INV-1", IDS), "night-*");
        ledger.publish("fees-2", pipeline(fees, "INV-2", IDS));
        ledger.publish("night-2", pipeline(tables, "INV-2", day("2")));
    }

    @Test
    void theListTellsARunThatPassesFromOneThatRefuses() {
        List<String> tables = List.of("invoices");
        ledger.publish("fees-1", pipeline(tables, "FEE"));
        skip("fees-1", declares(day("1")), "fees-*");
        bill("night-1", declares(day("1")));
        List.of("fees-2", "report").forEach(key -> ledger.publish(key, pipeline(tables, "FEE")));
        assertThat(new Gaps(ledger.view().published(), "days").all())
                .containsExactly(Map.entry(ledger.run("fees-2"), false), Map.entry(ledger.run("report"), true));
    }

    @Test
    void aSkipDoesNotHoldForAKeyThatMatchesIt() {
        bill("south-1", declares(IDS));
        skip("south-1", declares(day("1")), "south-*");
        bill("north-1", declares(day("1")));
        ledger.assertRefused(ledger.admission("south-2", "", true, declares(day("2"))), "--run south-1");
        bill("north-2", declares(day("2")));
    }

    @Test
    void aSkipOfItsOwnPastHoldsForItsLaterNights() {
        bill("night-1", declares());
        skip("night-1", declares(day("2")), "night-*");
        bill("night-2", declares(day("2")));
        bill("night-3", declares(day("3")));
    }

    @Test
    void aNewSeriesForEachNightNeedsAnIndexToo() {
        bill("monday", declares());
        var use = new IndexUse(List.of(), List.of(), List.of("TUESDAY"), List.of(), Waivers.NONE);
        refuse(profile(null, use), "'monday'", "table 'invoices'", "CREATE UNIQUE INDEX");
        ledger.publish("fees", new RunProfile(true, List.of("fees"), List.of(), null, null, use));
    }

    @Test
    void anAdoptionIsNoLaterNight() {
        bill("monday", declares(IDS));
        var use = new IndexUse(List.of(), List.of("ids"), List.of(), List.of(), Waivers.NONE);
        ledger.publish("adopt-1", profile(null, use.buildingClaims()));
        assertThat(indexes().history("ids", null, "monday").later()).isEmpty();
    }

    private void loseTheAmendments() {
        List<Receipt> receipts = ledger.receipts;
        ledger = new Scripted("rebuilt");
        ledger.apply(new Command.CatchUp(receipts));
    }

    private static RunProfile pipeline(List<String> tables, String series, Claims... claims) {
        IndexUse use = new IndexUse(List.of(claims), List.of(), List.of(series), List.of(), AGAIN);
        return new RunProfile(true, tables, List.of(), null, null, use);
    }

    private static Claims day(String day) {
        return constant("days", "day", day);
    }

    private static Claims constant(String index, String column, String key) {
        return new Claims(index, List.of(new KeyColumn(column, Type.VARCHAR)), List.of(List.of(key)), null, 1);
    }

    private static RunProfile declares(Claims... claims) {
        return profile(null, Waivers.NONE, claims);
    }

    private static RunProfile profile(String replaces, Waivers waivers, Claims... claims) {
        return profile(replaces, new IndexUse(List.of(claims), List.of(), List.of("INV"), List.of(), waivers));
    }

    private static RunProfile profile(String replaces, IndexUse use) {
        return new RunProfile(true, List.of("invoices"), List.of(), replaces, null, use);
    }

    private static List<OutputFile> filesOf(String key) {
        return List.of(new OutputFile(Claims.tableOf("ids"), "/staged/" + key, 3, 100));
    }

    private List<Run> gaps(RunProfile profile, String index) {
        return new Gaps(ledger.view().published(), index).before(profile);
    }

    private void skipAll(String... own) {
        var scope = new Amendment.Scope(null, List.of("invoices"), List.of("INV"), List.of(), List.of(own));
        ledger.view().published().all().forEach(run -> amend(indexes().skipsOf(run, scope)));
    }

    private void skip(String key, RunProfile pipeline, String pattern) {
        amend(indexes().skipsOf(ledger.run(key), scopeOf(pipeline, pattern)));
    }

    private static Amendment.Scope scopeOf(RunProfile pipeline, String pattern) {
        IndexUse use = pipeline.use();
        return new Amendment.Scope(pattern, pipeline.tables(), use.series(), use.seriesPrefixes(), use.declared());
    }

    private Indexes indexes() {
        return ledger.view().published().indexes();
    }

    private void amend(List<Amendment> amendments) {
        ledger.apply(new Command.Amend(List.of(new Amendment.Batch(1, ++entries, amendments)), null));
    }

    private void refuse(RunProfile profile, String... words) {
        ledger.assertRefused(ledger.admission("refused", "", true, profile), words);
    }

    private void admit(String key, RunProfile profile) {
        assertThat(ledger.apply(ledger.admission(key, key, true, profile))).isInstanceOf(Reply.Admitted.class);
    }

    private Command commit(String key) {
        String id = ledger.run(key).id();
        return new Command.Publish(
                id,
                1,
                ledger.view().execution(id).orElseThrow().number(),
                ledger.view().execution(id).orElseThrow().series(),
                new TreeMap<>(Map.of("INV", 1L)),
                filesOf(key),
                "{}");
    }

    private void publish(String key) {
        assertThat(ledger.apply(commit(key))).isInstanceOf(Reply.Changed.class);
        ledger.receipts.add(ledger.view().unpublished().getLast().receipt());
        ledger.apply(new Command.MarkPublished(ledger.run(key).id(), null));
    }

    private void bill(String key, RunProfile profile) {
        admit(key, profile);
        publish(key);
    }
}
