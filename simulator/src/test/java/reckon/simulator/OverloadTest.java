package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge;
import reckon.schedule.WorkerView;

class OverloadTest {
    private static Scenario idle(int machines) {
        return new Scenario(ClusterModel.of(machines, 1, 1), new PlanBuilder().build(), 1);
    }

    private static double secondsToNotice(Scenario night, List<Machine> machines) {
        double start = night.simulation.events.seconds();
        machines.forEach(machine -> night.faults.destroy(machine, Faults.FOR_GOOD));
        int left = night.simulation.workers().size();
        for (long[] alive = {-1}; alive[0] != left; ) {
            night.simulation.events.runUntil(() -> false, 0.02);
            night.leader()
                    .schedule(scheduler -> alive[0] = scheduler.workers().stream()
                            .filter(WorkerView::alive)
                            .count());
            assertThat(night.simulation.events.seconds() - start).isLessThan(20);
        }
        return night.simulation.events.seconds() - start;
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 500})
    void aCalmClusterNoticesOnePercentLostWithinASecond(int machines) {
        Scenario night = idle(machines);
        assertThat(secondsToNotice(night, night.share(100))).isLessThan(0.9);
    }

    @Test
    void manyThatAreLostAtOnceAreWaitedForOnlyALittleLonger() {
        Scenario night = idle(40);
        assertThat(secondsToNotice(night, night.share(4))).isBetween(2.0, 2.6);
    }

    @Test
    void thousandsOfWorkersThatProbeAtOnceDoNotBuryTheLeader() {
        ClusterModel cluster = ClusterModel.of(1_000, 4, 1).withProcessors(4, Overheads.measured(1));
        Scenario night = new Scenario(cluster, new PlanBuilder().build(), 1);
        night.simulation.events.runUntil(() -> false, 8);

        long nowMicros = night.simulation.events.micros();
        assertThat(night.leader().machine.processor.handle(0, nowMicros) - nowMicros)
                .isLessThan(100_000);
        night.leader()
                .schedule(scheduler ->
                        assertThat(scheduler.workers()).hasSize(4_000).allMatch(WorkerView::alive));
    }

    @Test
    void theLimitComesDownWhenTheStallsEnd() {
        Scenario night = idle(40).stalling(1, 0.4, 10);
        night.simulation.events.runUntil(() -> false, 12);
        assertThat(secondsToNotice(night, List.of(night.machine(1)))).isBetween(2.0, 10.2);
        night.simulation.events.runUntil(() -> false, 40);
        assertThat(secondsToNotice(night, List.of(night.machine(2)))).isLessThan(0.9);
    }

    @Test
    void workersThatAllStallForSecondsDoNotMultiplyTheWork() {
        var plan = PlanBuilder.settlement(60, 0.3, Edge.Mode.KEEP, 3, 10).build();
        ClusterModel crowded = ClusterModel.of(10, 6, 1).withProcessors(1, Overheads.NONE);
        Scenario night =
                new Scenario(crowded, plan, 1).stalling(1, 0.2, Faults.FOR_GOOD).run();

        assertThat(night.redoneShare()).isLessThan(0.01);
        assertThat(night.figures().attempts()).isLessThan(night.figures().tasks() * 11 / 10);
    }
}
