package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.protocol.Message;
import reckon.protocol.Report;

/** A worker holds the reports of every run that has begun and not ended, so a long queue must not begin all at once. */
class ManyRunsTest {
    private static final int RUNS = 60;

    private final Scenario night = new Scenario(ClusterModel.of(2, 1, 1).withTasks(1, 0, 0), plan().build(), 1);

    private static PlanBuilder plan() {
        var plan = new PlanBuilder();
        plan.stage(1, 0.1, plan.hash(plan.stage(16, 0.1), 1, 1_000));
        return plan;
    }

    private List<Submission> runAll() {
        List<Submission> runs = Stream.generate(() -> night.simulation.submit(night.plan, false))
                .limit(RUNS)
                .toList();
        assertThat(night.simulation.finish(600)).isTrue();
        assertThat(runs).allMatch(Submission::isPublished);
        return runs;
    }

    @Test
    void aRunsLastTasksDoNotWaitForTheFirstOnesOfAllLaterRuns() {
        List<Double> ends = runAll().stream().map(run -> run.seconds).sorted().toList();

        assertThat(ends.get(RUNS / 4)).isLessThan(ends.getLast() / 3);
    }

    @Test
    void aNewLeaderTakesAllRunsOverWithAFewInventories() {
        List<Message> inventories = new ArrayList<>();
        night.at(5, s -> {
            s.faults.kill(s.leader(), 1);
            s.simulation.network.tap = (_, _, packet) -> {
                if (packet.message() instanceof Message.FromWorker from && from.report() instanceof Report.Inventory) {
                    inventories.add(from);
                }
                return List.of(packet);
            };
        });

        runAll();

        assertThat(inventories.size()).isBetween(2, 10);
    }
}
