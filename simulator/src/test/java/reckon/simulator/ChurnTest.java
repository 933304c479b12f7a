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
import reckon.schedule.AttemptView.State;

/** A run that keeps losing workers copies its output, and any other does not. */
class ChurnTest {
    private static final Churn CLUSTER = new Churn(32, 3);

    private static Scenario calm() {
        return CLUSTER.night(1, Faults.FOR_GOOD);
    }

    private static int copiesIn(Scenario night) {
        List<Order> copies = new ArrayList<>();
        night.simulation.network.tap = (_, _, packet) -> {
            if (packet.message() instanceof Message.FromLeader message && message.order() instanceof Order.HandOver) {
                copies.add(message.order());
            }
            return List.of(packet);
        };
        assertThat(night.run().run.isPublished()).isTrue();
        return copies.size();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aKillEveryTenthOfARunAtMostDoublesIt(long seed) {
        var cluster = new Churn(32, 0);
        double calmSeconds = cluster.night(seed, Faults.FOR_GOOD).run().seconds();
        assertThat(cluster.night(seed, calmSeconds / 10).run().seconds()).isLessThan(2 * calmSeconds);
    }

    @Test
    void oneFailureOfSeveralWorkersCopiesNothing() {
        Scenario night = calm().at(3, s -> s.faults.kill(s.worker(1), 2, true))
                .at(3.5, s -> s.faults.kill(s.worker(2), 2, true));
        assertThat(copiesIn(night)).isZero();
    }

    @Test
    void workersThatComeBackWithTheirOutputAreNoFailures() {
        Scenario night = calm().at(1, s -> s.faults.pause(s.worker(1), 2)).at(4, s -> s.faults.pause(s.worker(2), 2));
        assertThat(copiesIn(night)).isZero();
    }

    @Test
    void aSecondFailureBeginsTheCopying() {
        Scenario night =
                calm().at(1, s -> s.faults.kill(s.worker(1), 2, true)).at(3, s -> s.faults.kill(s.worker(2), 2, true));
        assertThat(copiesIn(night)).isPositive();
    }

    @Test
    void soDoesANoticeAfterAFailure() {
        Scenario night = calm().at(1, s -> s.faults.kill(s.worker(1), 2, true))
                .at(3, s -> s.faults.drain(s.worker(2), Faults.FOR_GOOD));
        Scenario onlyNotice = calm().at(3, s -> s.faults.drain(s.worker(2), Faults.FOR_GOOD));
        assertThat(copiesIn(night)).isGreaterThan(5 * copiesIn(onlyNotice));
    }

    @Test
    void aKeptEdgeIsMadeAgainAtOnceThoughItsDurableSiblingSurvives() {
        var plan = new PlanBuilder();
        int producers = plan.stage(16, 1);
        int kept = plan.hash(producers, 16, 10_000_000);
        plan.mode = Mode.DURABLE;
        int slow = plan.stage(1, 10, plan.hash(producers, 1, 1_000));
        plan.stage(16, 0.1, kept, plan.broadcast(slow, 1_000));
        Scenario night = new Scenario(ClusterModel.of(8, 1, 1).withTasks(1, 0, 0), plan.build(), 1)
                .at(4, s -> s.faults.kill(s.worker(5), Faults.FOR_GOOD, false))
                .run();
        assertThat(night.timeline())
                .filteredOn(attempt -> attempt.state() == State.REDONE)
                .isNotEmpty()
                .allMatch(attempt ->
                        attempt.endedMillis() - night.timeline().getFirst().assignedMillis() < 8_000);
    }
}
