package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.NewSeries;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.RunFate;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

class ProjectRulesTest {
    private final LedgerState ledger = new LedgerState();
    private long index;

    ProjectRulesTest() {
        List.of("a", "b").forEach(name -> apply(new Command.Declare(name, List.of("/" + name), true)));
    }

    @Test
    void runsThatMayDrawFromAnySeriesTakeTurnsOnlyWithinAProject() {
        List<String> keys = List.of("1", "a/1", "b/1", "a/2", "2");
        keys.forEach(this::admit);

        assertThat(keys).filteredOn(key -> run(key).state() == Run.State.QUEUED).containsExactly("a/2", "2");
        assertThat(apply(new Command.StartSeries("a/S", 5))).isInstanceOf(Reply.Refused.class);
        apply(new Command.Cancel("b/1"));
        assertThat(apply(new Command.StartSeries("b/S", 5))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void aRunIsGivenOnlyItsProjectsSeries() {
        List.of("S", "a/S", "b/S", "c/S").forEach(name -> apply(new Command.StartSeries(name, 5)));
        List.of("1", "a/1").forEach(this::admit);

        assertThat(ledger.view().execution(run("1").id()).orElseThrow().series())
                .containsOnlyKeys("S", "c/S");
        assertThat(ledger.view().execution(run("a/1").id()).orElseThrow().series())
                .containsOnlyKeys("a/S");
    }

    @Test
    void ofTwoFirstDrawsOnEitherSideOfTheBorderTheLaterCommitIsRefused() {
        List.of("1", "a/1", "b/1").forEach(this::admit);

        assertThat(commit("a/1", "a/INV")).isInstanceOf(Reply.Changed.class);
        assertThat(commit("b/1", "b/INV")).isInstanceOf(Reply.Changed.class);
        assertThat(refusalIn(commit("1", "INV"))).contains("in use in the project a", "reckon series start INV 0");
    }

    @Test
    void noRunOutsideDrawsFromAProjectsSeries() {
        apply(new Command.StartSeries("a/INV", 4));
        admit("1");

        assertThat(refusalIn(commit("1", "a/INV"))).contains("belongs to the project a");
    }

    @Test
    void aProjectIsNeverLaidOverAKeyOrASeries() {
        admit("0");
        commit("0", "numbered/S");
        Command.Admit plannedOutside = admission("late/1");
        admit("open/1");
        admit("failed/1");
        apply(new Command.Cancel("failed/1"));
        apply(new Command.Cancel("open/1"));
        apply(new Command.StartSeries("failed/S", 41));
        admit("open/2");

        assertThat(refusalIn(apply(new Command.Declare("open", List.of(), true))))
                .contains("'open/2'");
        assertThat(refusalIn(apply(new Command.Declare("numbered", List.of(), true))))
                .contains("'numbered/S'");
        assertThat(apply(new Command.Declare("failed", List.of(), true))).isInstanceOf(Reply.Done.class);
        apply(new Command.Declare("late", List.of(), true));
        assertThat(refusalIn(apply(plannedOutside))).contains("is in the project late");
    }

    @Test
    void anOlderRecordNeverBringsFormerRootsBack() {
        Project first = ledger.view().project("a").orElseThrow();
        assertThat(refusalIn(apply(new Command.Declare("a", List.of(), true)))).contains("project update");
        apply(new Command.Declare("a", List.of(), false));

        apply(new Command.Amend(List.of(new Amendment.Batch(1, 1, List.of(new Amendment.Founded(first)))), null));

        assertThat(ledger.view().project("a").orElseThrow().inputRoots()).isEmpty();
    }

    @Test
    void aRunBringsItsProjectBackWithoutAnyRoot() {
        admit("a/1");
        commit("a/1", "a/INV");
        Receipt receipt = ledger.view().unpublished().getFirst().receipt();

        LedgerState rebuilt = new LedgerState();
        var _ = rebuilt.apply(1, 1, new Command.CatchUp(List.of(receipt)));

        assertThat(rebuilt.view().projects()).containsExactly(new Project("a", List.of(), 0));
        assertThat(rebuilt.view().published().all()).isEmpty();
        assertThat(rebuilt.view().published("a").all()).hasSize(1);
    }

    @Test
    void theRowsOfAFailedCheckStayInTheProjectAndOutlastTheirRun() {
        admit("a/1");
        var keep = new Command.KeepFindings(run("a/1").id(), 1, 1000);
        Run trial = ((Reply.Changed) apply(keep)).run();

        assertThat(apply(keep)).isEqualTo(new Reply.Changed(trial));
        apply(new Command.Cancel("a/1"));
        assertThat(apply(keep)).isInstanceOf(Reply.Refused.class);
        assertThat(trial.key()).startsWith("a/findings-");
        assertThat(ledger.view().fateOf(trial.id())).isEqualTo(RunFate.OPEN);
        assertThat(trial.terms().hasExpiredAt(1000 + Duration.ofDays(1).toMillis()))
                .isTrue();
    }

    @Test
    void aQueueThatOneProjectHasFilledTakesAnothersRun() {
        for (int night = 0; night < LedgerState.MAX_UNDECIDED_RUNS; night++) {
            admit("a/" + night);
        }

        assertThat(ledger.view().unlessRoomFor(Priority.NORMAL, "a")).isPresent();
        List.of("b/1", "b/2", "1", "2").forEach(this::admit);
        assertThat(ledger.view().undecided()).hasSize(LedgerState.MAX_UNDECIDED_RUNS + 4);
        assertThat(run("b/1").state()).isEqualTo(Run.State.RUNNING);
    }

    @Test
    void aProjectWithoutRoomForSeriesLeavesTheOthersTheirs() {
        for (int series = 0; series < NewSeries.mostIn("a"); series++) {
            apply(new Command.StartSeries("a/" + series, 0));
        }

        assertThat(refusalIn(apply(new Command.StartSeries("a/more", 0)))).contains("10,000 in each project");
        assertThat(apply(new Command.AdvanceSeries("a/7", 5))).isInstanceOf(Reply.Done.class);
        assertThat(apply(new Command.StartSeries("b/S", 0))).isInstanceOf(Reply.Done.class);
        assertThat(ledger.view().committedSeriesIn("b")).containsOnlyKeys("b/S");
        assertThat(ledger.view().committedSeriesIn(Project.NONE)).isEmpty();
    }

    @Test
    void aReceiptNamesOnlyTheSeriesOfItsProject() {
        List.of("S", "a/S", "a0", "b/S").forEach(name -> apply(new Command.StartSeries(name, 5)));
        admit("a/1");
        commit("a/1", "a/INV");

        assertThat(ledger.view().unpublished().getFirst().receipt().seriesEnds())
                .containsOnlyKeys("a/INV", "a/S");
    }

    @Test
    void noProjectPushesOutAnothersRefusalsTicketsOrFailedRuns() {
        for (String prefix : List.of("b/", "", "late/")) {
            apply(new Command.Refuse(new Refusal(prefix + "first", 1, "no input"), prefix + "ticket", true));
            apply(new Command.Remember(prefix + "answer", "text"));
        }
        String failed = run("b/first").id();
        admit("b/first");
        apply(new Command.Declare("late", List.of(), true));
        for (int flood = 0; flood < 1100; flood++) {
            apply(new Command.Refuse(new Refusal("a/flood", flood, "no input"), "a/" + flood, true));
            apply(new Command.Remember("a/" + flood, "text"));
        }

        for (LedgerView view : List.of(ledger.view(), ledger.snapshot())) {
            assertThat(view.refusals())
                    .hasSize(103)
                    .extracting(Refusal::key)
                    .startsWith("b/first", "first", "late/first");
            assertThat(List.of("b/ticket", "ticket", "a/76")).allMatch(view::knowsSubmission);
            assertThat(view.knowsSubmission("a/75")).isFalse();
            assertThat(view.remembered("b/answer")).contains("text");
            assertThat(view.runEver(failed)).isPresent();
        }
    }

    @ParameterizedTest
    @CsvSource({"'', a/", "a/, ''"})
    void aSeriesThatHasGoneOnAcrossTheBorderDrawsOnlyWhereItIsFurthest(String from, String to) {
        assertThat(draw(from + "mon", from + "INV", 2)).isEqualTo("1 to 2");
        apply(new Command.StartSeries(to + "INV", 2));
        assertThat(draw(to + "tue", to + "INV", 2)).isEqualTo("3 to 4");

        assertThat(draw(from + "mon-b", from + "INV", 2)).contains("reckon series advance " + from + "INV 4\n");
        apply(new Command.AdvanceSeries(from + "INV", 4));
        assertThat(draw(from + "mon-b", from + "INV", 2)).isEqualTo("5 to 6");
        assertThat(draw(to + "wed", to + "INV", 1)).contains("reckon series advance " + to + "INV 6\n");
        apply(new Command.AdvanceSeries(to + "INV", 6));
        assertThat(draw(to + "wed", to + "INV", 1)).isEqualTo("7 to 7");
    }

    @Test
    void aSeriesThatWasContinuedFromAnOldNumberIsRefusedUntilItIsCalledSeparate() {
        draw("mon", "INV", 5);
        apply(new Command.StartSeries("a/INV", 2));
        assertThat(draw("a/tue", "a/INV", 9)).contains("series advance a/INV 5", "series separate a/INV`");

        apply(new Command.Amend(List.of(new Amendment.Batch(1, 1, List.of(new Amendment.Separated("a/INV")))), null));
        assertThat(draw("a/tue", "a/INV", 9)).isEqualTo("3 to 11");
        assertThat(draw("tue", "INV", 1)).isEqualTo("6 to 6");
    }

    @Test
    void ofTwoRunsAtEqualEndsOfAContinuedSeriesOnlyTheFirstCommits() {
        draw("mon", "INV", 2);
        apply(new Command.StartSeries("a/INV", 2));
        admit("late");

        assertThat(draw("a/tue", "a/INV", 1)).isEqualTo("3 to 3");
        assertThat(numbersOf("late", "INV", 1)).contains("has gone on as 'a/INV'");
    }

    @Test
    void seriesThatBeganBelowAnEarlierOneOrInTwoProjectsContinueNothing() {
        apply(new Command.StartSeries("INV", 1000));
        draw("mon", "INV", 2);
        apply(new Command.StartSeries("a/INV", 0));
        apply(new Command.StartSeries("b/INV", 40));
        assertThat(draw("b/first", "b/INV", 1)).contains("series separate b/INV`");
        apply(new Command.Amend(List.of(new Amendment.Batch(1, 1, List.of(new Amendment.Separated("b/INV")))), null));

        for (int night = 0; night < 2; night++) {
            assertThat(draw("a/" + night, "a/INV", 1)).matches("\\d+ to \\d+");
            assertThat(draw("b/" + night, "b/INV", 2000)).matches("\\d+ to \\d+");
            assertThat(draw("night-" + night, "INV", 1)).matches("\\d+ to \\d+");
        }
    }

    @ParameterizedTest
    @CsvSource({"'', a/", "a/, ''"})
    void ofTwoSeriesWhoseRunsAreAllLostOnlyTheFurtherDraws(String behind, String further) {
        apply(new Command.AdvanceSeries(behind + "INV", 3));
        apply(new Command.AdvanceSeries(further + "INV", 5));

        assertThat(draw(behind + "wed", behind + "INV", 2)).contains("series advance " + behind + "INV 5\n");
        assertThat(draw(further + "wed", further + "INV", 2)).isEqualTo("6 to 7");
        assertThat(draw(behind + "thu", behind + "INV", 2)).contains("series advance " + behind + "INV 7\n");
        apply(new Command.AdvanceSeries(behind + "INV", 7));
        assertThat(draw(behind + "thu", behind + "INV", 2)).isEqualTo("8 to 9");
        assertThat(draw(further + "thu", further + "INV", 2)).contains("series advance " + further + "INV 9\n");
    }

    @Test
    void aProjectIsToldOnlyOfTheSeriesOutsideThatItContinues() {
        List.of("INV", "FEES", "DUES").forEach(name -> draw("mon-" + name, name, 2));
        Map.of("a/INV", 2L, "a/FEES", 0L, "a/DUES", 2L, "a/LOST", 7L, "a/OWN", 0L)
                .forEach((name, last) -> apply(new Command.StartSeries(name, last)));
        apply(new Command.Amend(List.of(new Amendment.Batch(1, 1, List.of(new Amendment.Separated("a/DUES")))), null));
        draw("a/tue", "a/INV", 5);
        ContinuedSeries series = new ContinuedSeries(ledger.view());

        assertThat(series.continuedBy("a")).isEqualTo(Map.of("INV", 2L, "LOST", 0L));
        assertThat(Stream.of("a/INV", "a/FEES", "a/DUES", "a/OWN", "b/INV")
                        .filter(name -> series.wouldJoinTheOutside(name, 50)))
                .containsExactly("a/FEES", "b/INV");
        assertThat(series.leftBehindBy("b/INV", 7)).hasValue("a/INV");
        assertThat(series.leftBehindBy("b/INV", 8)).isEmpty();
        assertThat(series.leftBehindBy("b/LOST", 7)).isEmpty();
    }

    @Test
    void aSeriesFromZeroIsNotContinuedByOneThatHasNoRunEither() {
        apply(new Command.StartSeries("INV", 1000));
        apply(new Command.StartSeries("a/INV", 0));

        assertThat(draw("a/mon", "a/INV", 2)).isEqualTo("1 to 2");
    }

    @Test
    void aKeyWhoseProjectIsLostDoesNotRunOutside() {
        apply(new Command.AdvanceSeries("lost/INV", 6));

        assertThat(refusalIn(apply(admission("lost/wed")))).endsWith("\n    reckon project create lost");
        apply(new Command.Declare("lost", List.of(), true));
        assertThat(draw("lost/wed", "lost/INV", 1)).isEqualTo("7 to 7");
    }

    @Test
    void slashesInKeysAndSeriesOutsideProjectsAreOrdinary() {
        admit("2027/01");
        apply(new Command.Cancel("2027/01"));
        apply(new Command.StartSeries("eu/INV", 41));
        var spelt = new IndexUse(List.of(), List.of(), List.of("eu/INV"), List.of(), new Waivers(false, true));
        RunProfile profile = new RunProfile(true, List.of("bills"), List.of(), null, null, spelt);
        apply(new Command.Admit("eu/mon", "", true, index, 0, new byte[0], profile, List.of()));

        assertThat(numbersOf("eu/mon", "eu/INV", 1)).isEqualTo("42 to 42");
        admit("eu/report");
    }

    @Test
    void aSubmissionCountsOnlyInTheLineageWithWhichItsNotesWereCompared() {
        apply(new Command.Bind(new WarehouseMark("w", 1, 1), new TreeMap<>()));
        String before = ledger.view().lineage("a");
        assertThat(apply(new Command.Submit("1", admission("a/mon"), null, before)))
                .isInstanceOf(Reply.Admitted.class);
        assertThat(apply(new Command.Submit("2", admission("b/mon"), null, before)))
                .isInstanceOf(Reply.Refused.class);

        apply(new Command.Bind(new WarehouseMark("w", 2, 2), new TreeMap<>()));
        assertThat(apply(new Command.Submit("3", admission("a/tue"), null, before)))
                .extracting("reason")
                .isEqualTo(Reply.Reason.COMPARED_ELSEWHERE);
        assertThat(ledger.view().run("a/tue")).isEmpty();
        assertThat(apply(new Command.Submit("4", admission("a/mon"), null, before)))
                .as("a repeat")
                .isInstanceOf(Reply.Admitted.class);
        assertThat(apply(new Command.Submit(
                        "3", admission("a/tue"), null, ledger.view().lineage("a"))))
                .isInstanceOf(Reply.Admitted.class);
    }

    /** Gives the numbers of the published run, or its refusal. */
    private String draw(String key, String series, long count) {
        admit(key);
        return numbersOf(key, series, count);
    }

    private String numbersOf(String key, String series, long count) {
        String id = run(key).id();
        var seen = ledger.view().execution(id).orElseThrow().series();
        if (apply(new Command.Publish(id, 1, 0, seen, new TreeMap<>(Map.of(series, count)), List.of(), "{}"))
                instanceof Reply.Refused refused) {
            return refused.message();
        }
        apply(new Command.MarkPublished(id, null));
        Receipt.Numbers numbers = run(key).result().drawn().get(series);
        return numbers.first() + " to " + numbers.last();
    }

    private Reply apply(Command command) {
        return ledger.apply(++index, 1, command);
    }

    /** Of a pipeline whose rows name its series, and which may number again without an index. */
    private Command.Admit admission(String key) {
        String project = ledger.view().ownerOf(key);
        var use = new IndexUse(
                List.of(), List.of(), List.of(), List.of(Project.prefixOf(project)), new Waivers(false, true));
        RunProfile profile = new RunProfile(true, List.of("bills"), List.of(), null, null, use).in(project);
        return new Command.Admit(key, key, true, index, 0, new byte[0], profile, List.of());
    }

    private void admit(String key) {
        assertThat(apply(admission(key))).isInstanceOf(Reply.Admitted.class);
    }

    private Run run(String key) {
        return ledger.view().run(key).orElseThrow();
    }

    private Reply commit(String key, String series) {
        return apply(new Command.Publish(
                run(key).id(), 1, 0, new TreeMap<>(), new TreeMap<>(Map.of(series, 1L)), List.of(), "{}"));
    }

    private static String refusalIn(Reply reply) {
        return ((Reply.Refused) reply).message();
    }
}
