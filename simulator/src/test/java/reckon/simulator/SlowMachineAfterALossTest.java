package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge.Mode;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.schedule.AttemptView;

/** One of six workers is twice as slow as the others. */
class SlowMachineAfterALossTest {
    private static final int WORKERS = 6;

    private static Scenario night(PlanBuilder plan) {
        var night = new Scenario(ClusterModel.of(WORKERS, 1, 8).withTasks(1, 0.05, 0), plan.build(), 1);
        night.machine(0).slowness = 2.2;
        return night;
    }

    /** Its middle stage is one task of half a minute. */
    private static PlanBuilder waitingExchange() {
        var plan = new PlanBuilder();
        int first = plan.stage(96, 2);
        int exchange = plan.hash(first, 48, 480_000_000);
        plan.stage(48, 1, exchange, plan.broadcast(plan.stage(1, 30, plan.hash(first, 1, 1_000)), 1_000));
        return plan;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsNoHeirUnderEitherLeader(boolean killsLeader) {
        Scenario night = night(waitingExchange());
        List<String> heirs = new ArrayList<>();
        night.simulation.network.tap = (_, _, packet) -> {
            if (packet.message() instanceof Message.FromLeader sent && sent.order() instanceof Order.HandOver order) {
                heirs.add(order.heir());
            }
            return List.of(packet);
        };
        if (killsLeader) {
            night.at(12, s -> s.faults.kill(s.leader(), Faults.FOR_GOOD));
        }
        night.at(16, s -> s.faults.drain(s.worker(3), Faults.FOR_GOOD)).run();
        assertThat(heirs).hasSizeGreaterThan(WORKERS).doesNotContain(night.worker(0).address);
    }

    @Test
    void itIsNotGivenTheTasksOfALostHome() {
        var plan = new PlanBuilder();
        plan.mode = Mode.DURABLE;
        int readers = plan.stage(96, 2, plan.hash(plan.stage(96, 2), 96, 480_000_000));
        plan.mode = Mode.KEEP;
        int forward = plan.forward(readers, 480_000_000);
        plan.stage(96, 1, forward, plan.broadcast(plan.stage(1, 30, plan.hash(readers, 1, 1_000)), 1_000));
        Scenario night = night(plan)
                .at(25, s -> s.faults.destroy(s.machine(3), Faults.FOR_GOOD))
                .run();
        assertThat(night.timeline())
                .filteredOn(attempt -> attempt.stage() == readers && attempt.state() == AttemptView.State.REDONE)
                .hasSizeGreaterThan(WORKERS);
        assertThat(night.timeline())
                .filteredOn(attempt -> attempt.stage() == readers && attempt.assignedMillis() > 25_000)
                .noneMatch(attempt -> attempt.worker().equals(night.worker(0).id));
    }

    @Test
    void fewThievesPullThroughItsLinkAtOnce() {
        var plan = new PlanBuilder();
        int first = plan.stage(192, 1);
        int forward = plan.forward(first, 192 * 50_000_000L);
        int last = plan.stage(192, 1, forward, plan.broadcast(plan.stage(1, 0.1, plan.hash(first, 1, 1_000)), 1_000));
        Scenario night = night(plan).whenFinished(first, 192, (s, _) -> s.machine(0).slowness = 5);
        night.machine(0).out.bytesPerSecond = 50e6;
        List<AttemptView> pulls = night.run().timeline().stream()
                .filter(attempt -> attempt.stage() == last && !attempt.worker().equals(night.worker(0).id))
                .filter(attempt -> attempt.startedMillis() > attempt.assignedMillis() + 900)
                .toList();
        assertThat(pulls).isNotEmpty().allMatch(pull -> pull.startedMillis() - pull.assignedMillis() < 2_500);
    }
}
