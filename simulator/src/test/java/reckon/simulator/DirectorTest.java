package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;

/** What a leader decides about whole runs: when they start and end, their deadlines, and the rerun of their checks. */
class DirectorTest {
    private static final int TASKS = 20;

    private static Scenario night() {
        var plan = new PlanBuilder();
        plan.stage(TASKS, 2);
        return new Scenario(ClusterModel.of(2, 1, 1), plan.build(), 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 36, 600})
    void coordinatorsThatRestartWhileTheStoreIsAwayKeepTheFinishedWork(int outageSeconds) {
        Scenario night = night().whenFinished(0, TASKS * 3 / 4, (s, _) -> {
            storeIsAway(s, outageSeconds);
            List.copyOf(s.simulation.consensus.coordinators).forEach(each -> s.faults.kill(each, 1));
        });

        assertThat(night.run().seconds()).isGreaterThan(outageSeconds);
        assertThat(night.extraWorkOver(night().run())).isLessThan(0.1);
        night.simulation.checkScratchIsCollected();
    }

    @Test
    void aDeadlineEndsTheRunAndSaysWhatItWaitedFor() {
        Scenario night =
                night().at(5, s -> s.simulation.workers().forEach(each -> s.faults.kill(each, Faults.FOR_GOOD, true)));
        night.simulation.deadlineMillis = 60_000;

        assertThat(night.run().run.failures)
                .singleElement()
                .asString()
                .contains("The deadline 1970-01-01T00:01:00Z passed while the run waited for workers");
        assertThat(night.simulation.events.seconds()).isBetween(60.0, 61.0);
    }

    @Test
    void theNextLeaderKeepsTheDeadline() {
        Scenario night = night().at(3, s -> s.faults.kill(s.leader(), 1));
        night.simulation.deadlineMillis = 12_000;

        assertThat(night.run().run.failures).singleElement().asString().contains("The deadline");
        night.simulation.checkScratchIsCollected();
    }

    @Test
    void aBadRowHasTheChecksRunAloneAndTheirReportIsTheFailure() {
        Scenario night = withChecks();
        night.simulation.taskFailure = job -> job.run().endsWith(".0")
                ? new ReckonException(Kind.DATA, "row 7")
                : new ReckonException(Kind.FINDINGS, "A check found rows");

        assertThat(night.run().run.failures)
                .singleElement()
                .asString()
                .contains("A check found rows")
                .doesNotContain("row 7");
        assertThat(night.run.revisions).isOne();
    }

    @Test
    void checksThatPassAloneAreNeverCommittedThoughTheLeaderChanges() {
        Scenario night = withChecks().at(8, s -> s.faults.kill(s.leader(), 1));
        night.simulation.taskFailure = job -> job.run().endsWith(".0") ? new ReckonException(Kind.DATA, "row 7") : null;

        assertThat(night.run().run.failures).singleElement().asString().contains("row 7");
        assertThat(night.run.isPublished()).isFalse();
        assertThat(night.simulation.events.seconds()).isGreaterThan(15);
    }

    private static Scenario withChecks() {
        return night().at(0, s -> s.run.checks = 4);
    }

    private static void storeIsAway(Scenario night, double seconds) {
        var away = new Passage(Passage.NEVER, new ReckonException(Kind.UNREACHABLE, "The store is away"), 0.1);
        night.simulation.passage = (_, _) -> away;
        night.at(seconds, s -> s.simulation.passage = (_, _) -> Passage.PROMPT);
    }
}
