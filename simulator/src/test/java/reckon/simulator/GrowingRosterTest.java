package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Edge.Mode;
import reckon.plan.StagePlan;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.protocol.Topology;

/** A worker that joins or returns is a home and a relay like any other. */
class GrowingRosterTest {
    private static final int WORKERS = 16;
    private static final ClusterModel CLUSTER = ClusterModel.of(WORKERS, 1, 1).withTasks(1, 0, 0);

    private final Map<Node, Long> sent = new HashMap<>();
    private final Map<Node, Long> received = new HashMap<>();
    private int questions;

    /** The run begins on so many workers, and the others wake a second later. */
    private Scenario begunOn(int early, Topology topology, StagePlan plan) {
        var night = new Scenario(CLUSTER.withTopology(topology), plan, 1);
        night.simulation.workers().stream().skip(early).forEach(worker -> night.faults.pause(worker, 8));
        night.simulation.events.runUntil(() -> false, 7);
        return watched(night).run();
    }

    private Scenario watched(Scenario night) {
        night.simulation.network.tap = (from, to, packet) -> {
            long bytes = packet.payloads().stream()
                    .mapToLong(SimulatedPage.Content::bytes)
                    .sum();
            sent.merge(from, bytes, Long::sum);
            received.merge(to, bytes, Long::sum);
            questions +=
                    packet.message() instanceof Message.FromWorker up && up.report() instanceof Report.Missing ? 1 : 0;
            return List.of(packet);
        };
        return night;
    }

    private static StagePlan exchange(Mode mode) {
        var plan = new PlanBuilder();
        plan.mode = mode;
        plan.stage(2 * WORKERS, 0.5, plan.hash(plan.scan(160, 0.5, WORKERS, 0), 2 * WORKERS, WORKERS * 50_000_000L));
        return plan.build();
    }

    private static double calmSeconds(Topology topology, StagePlan plan) {
        return new Scenario(CLUSTER.withTopology(topology), plan, 1).run().seconds();
    }

    @ParameterizedTest
    @CsvSource({"FLAT, KEEP, 1", "FLAT, STREAM, 1", "GRID, KEEP, 2"})
    void theFirstWorkerBackIsNotTheHomeOfEverything(Topology topology, Mode mode, int hops) {
        Scenario night = begunOn(1, topology, exchange(mode));
        assertThat(received.values()).allMatch(bytes -> bytes < hops * 55_000_000L);
        assertThat(night.seconds()).isLessThan(calmSeconds(topology, night.plan) + 1.5);
        assertThat(night.redoneShare()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"FLAT", "GRID"})
    void noStageWaitsForABroadcastThatNobodyWillSend(Topology topology) {
        var plan = new PlanBuilder();
        int early = plan.broadcast(plan.stage(1, 0.01), 10_000);
        int stage = plan.stage(4 * WORKERS, 0.3, early);
        for (int hop = 0; hop < 10; hop++) {
            stage = plan.stage(WORKERS, 0.2, early, plan.broadcast(stage, 100_000));
        }
        Scenario night = begunOn(WORKERS / 2, topology, plan.build());
        assertThat(night.seconds()).isLessThan(calmSeconds(topology, night.plan) + 1);
        assertThat(questions).isZero();
    }

    /** After so many have stalled, a reader waits over two seconds for a push before it asks the leader. */
    @ParameterizedTest
    @EnumSource(names = {"FLAT", "GRID"})
    void norForAnyOtherPushOfARandomPlan(Topology topology) {
        assertThat(LongStream.range(0, 150).parallel().filter(seed -> waitsInVain(seed, topology)))
                .isEmpty();
    }

    static boolean waitsInVain(long seed, Topology topology) {
        var random = new RandomNight(seed, topology, false);
        var night = new Scenario(random.simulation, random.plan());
        Simulation simulation = night.simulation;
        simulation.machines.forEach(machine -> machine.in.bytesPerSecond = 1e10);
        simulation.machines.forEach(machine -> machine.out.bytesPerSecond = 1e10);
        simulation.workers().stream()
                .skip(1 + seed % 3)
                .forEach(worker -> night.faults.pause(worker, simulation.random.nextDouble(7, 9)));
        simulation.events.runUntil(() -> false, 7);
        Map<Long, Double> assigned = new HashMap<>();
        List<Report> late = new ArrayList<>();
        simulation.network.tap = (_, _, packet) -> {
            if (packet.message() instanceof Message.FromLeader down && down.order() instanceof Order.Assign assign) {
                assigned.put(assign.attempt(), simulation.events.seconds());
            } else if (packet.message() instanceof Message.FromWorker up
                    && up.report() instanceof Report.Missing missing
                    && simulation.events.seconds() - assigned.get(missing.attempt()) > 0.5) {
                late.add(missing);
            }
            return List.of(packet);
        };
        return !night.run().run.isPublished() || !late.isEmpty();
    }

    @Test
    void latecomersDoNotAllPullABroadcastFromItsProducer() {
        var plan = new PlanBuilder();
        plan.stage(10 * WORKERS, 0.5, plan.broadcast(plan.stage(1, 0.01), 10_000_000));
        assertThat(begunOn(1, Topology.FLAT, plan.build()).seconds()).isLessThan(7.5);
        assertThat(sent.values()).allMatch(bytes -> bytes < 25_000_000);
    }

    @Test
    void aReplacementIsSentWhatWasMadeBeforeItCame() {
        Scenario night = watched(new Scenario(CLUSTER, exchange(Mode.KEEP), 1))
                .at(2.3, s -> s.faults.kill(s.worker(3), 0.5, false))
                .run();
        assertThat(received.get(night.worker(3))).isBetween(45_000_000L, 55_000_000L);
        assertThat(questions).isZero();
    }
}
