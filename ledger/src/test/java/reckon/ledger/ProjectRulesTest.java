package reckon.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reckon.plan.NewSeries;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.RunFate;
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
