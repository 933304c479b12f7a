package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reckon.plan.Edge.Mode;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.Report;
import reckon.schedule.AttemptView;

/** Every third machine is destroyed in the last stage of a run with durable edges. */
class ZonesTest {
    private static final int MACHINES = 30;
    private static final int SCAN = 1;
    private static final int LINES = 6;

    static Scenario night(int machines, int zones, Mode mode, double scale, long seed) {
        var plan = PlanBuilder.settlement(machines, scale, mode, 0).build();
        return new Scenario(new Simulation(ClusterModel.of(machines, 1, 1), seed, zones), plan)
                .whenFinished(
                        LINES, 1, (s, _) -> s.share(3).forEach(machine -> s.faults.destroy(machine, Faults.FOR_GOOD)))
                .run();
    }

    @Test
    void aLostZoneTakesNoFinishedTaskAlong() {
        Scenario night = night(MACHINES, 3, Mode.DURABLE, 0.5, 1);
        assertThat(night.seconds()).isPositive();
        assertThat(night.timeline()).noneMatch(attempt -> attempt.state() == AttemptView.State.REDONE);
    }

    /** Without zones, about a ninth of the outputs lose both copies. */
    @Test
    void edgesBehindDurableOnesAreKeptWhileThereIsRoom() {
        assertThat(redoneScans(night(MACHINES, 1, Mode.DURABLE, 0.25, 1))).isBetween(1L, 10L * MACHINES / 6);
        assertThat(redoneScans(night(MACHINES, 1, Mode.DURABLE, 3, 1))).isEqualTo(10L * MACHINES);
    }

    /** The durable copy has only one of the two edges, so the other is handed over. */
    @Test
    void aDrainingWorkersHeirIsNotInTheZoneOfTheOtherCopy() {
        var plan = new PlanBuilder();
        int producers = plan.stage(10 * MACHINES, 0.2);
        int kept = plan.hash(producers, MACHINES, 10_000_000);
        plan.mode = Mode.DURABLE;
        plan.stage(MACHINES, 5, kept, plan.hash(producers, MACHINES, 1_000_000));
        var night = new Scenario(new Simulation(ClusterModel.of(MACHINES, 1, 1), 1, 3), plan.build());
        Map<String, String> zones = new HashMap<>();
        night.simulation.workers().forEach(worker -> zones.put(worker.address, worker.machine.zone));
        Map<Long, String> ofReplicas = new HashMap<>();
        Map<Long, String> ofHeirs = new HashMap<>();
        night.simulation.network.tap = (_, _, packet) -> {
            if (packet.message() instanceof Message.FromWorker message
                    && message.report() instanceof Report.Finished finished
                    && finished.replica() != null
                    && !finished.replica().equals(message.from())) {
                ofReplicas.putIfAbsent(finished.result().attempt(), zones.get(finished.replica()));
            } else if (packet.message() instanceof Message.FromLeader message
                    && message.order() instanceof Order.HandOver order
                    && ofReplicas.containsKey(order.attempt())) {
                ofHeirs.put(order.attempt(), zones.get(order.heir()));
            }
            return List.of(packet);
        };
        night.whenFinished(0, 9 * MACHINES, (s, _) -> s.faults.drain(s.worker(0), Faults.FOR_GOOD))
                .run();

        assertThat(ofHeirs)
                .hasSizeGreaterThan(4)
                .allSatisfy((attempt, zone) -> assertThat(zone).isNotEqualTo(ofReplicas.get(attempt)));
    }

    private static long redoneScans(Scenario night) {
        return night.timeline().stream()
                .filter(attempt -> attempt.stage() == SCAN && attempt.state() == AttemptView.State.REDONE)
                .count();
    }
}
