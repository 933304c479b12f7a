package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import reckon.protocol.Message;
import reckon.protocol.Order;

/** A copy that beats a waiting attempt may show a broken link, but also a slow relay or a busy core. */
class ExclusionTest {
    private static final Overheads MEASURED = Overheads.measured(1_000);

    private static Scenario broadcasts(ClusterModel cluster) {
        var plan = new PlanBuilder();
        int stage = plan.stage(8, 0.1);
        for (int hop = 0; hop < 6; hop++) {
            stage = plan.stage(2 * cluster.workers(), 0.3, plan.broadcast(stage, 20_000_000));
        }
        return new Scenario(cluster, plan.build(), 1);
    }

    private static Scenario shuffles() {
        var plan = new PlanBuilder();
        int stage = plan.stage(64, 0.1);
        for (int hop = 0; hop < 3; hop++) {
            stage = plan.stage(64, 0.5, plan.hash(stage, 64, 100_000_000));
        }
        return new Scenario(ClusterModel.of(64, 1, 1).withProcessors(1, MEASURED), plan.build(), 1);
    }

    /** Runs the night, and returns the addresses of the workers that were avoided without having been lost. */
    static Set<String> excluded(Scenario night) {
        Set<String> avoided = new TreeSet<>();
        Set<String> lost = new TreeSet<>();
        night.simulation.network.tap = (_, to, packet) -> {
            if (packet.message() instanceof Message.Invite) {
                lost.add(to.address);
            } else if (packet.message() instanceof Message.FromLeader message
                    && message.order() instanceof Order.Reshape change) {
                change.avoided().stream()
                        .filter(address -> !lost.contains(address))
                        .forEach(avoided::add);
            }
            return List.of(packet);
        };
        night.run();
        return avoided;
    }

    @Test
    void workersBelowASlowRelayKeepTheirPlace() {
        Scenario night = broadcasts(ClusterModel.of(64, 1, 1).withProcessors(1, MEASURED));
        assertThat(excluded(night)).isEmpty();
        assertThat(night.timeline())
                .anyMatch(
                        attempt -> attempt.startedMillis() < 0 && attempt.note().equals("another attempt was first"));
    }

    @Test
    void workersThatCompeteForACoreKeepTheirPlace() {
        assertThat(excluded(broadcasts(ClusterModel.of(32, 4, 1).withProcessors(1, MEASURED))))
                .isEmpty();
    }

    @Test
    void aReaderThatMissesSeveralSourcesIsExcludedInsteadOfTheFirst() {
        Scenario night = shuffles();
        night.share(6).forEach(other -> night.faults.cutOneWay(other, night.machine(63), Faults.FOR_GOOD));
        assertThat(excluded(night)).containsExactly(night.worker(63).address);
        assertThat(night.run.failures).isEmpty();
    }

    @Test
    void aMachineThatHasLostSomeLinksGetsNoSoundWorkerExcluded() {
        Scenario night = broadcasts(ClusterModel.of(64, 1, 1).withProcessors(1, MEASURED));
        night.faults.cutBetween(List.of(night.machine(63)), night.share(6), Faults.FOR_GOOD);
        assertThat(excluded(night)).containsExactly(night.worker(63).address);
        assertThat(night.run.failures).isEmpty();
    }

    @Test
    void aDeafMachineOfSeveralWorkersDoesNotHoldUpEveryStage() {
        ClusterModel cluster = ClusterModel.of(16, 4, 1);
        Scenario night = broadcasts(cluster);
        Machine deaf = night.machine(15);
        night.faults.cut(
                "deaf machine",
                (from, to) -> from instanceof SimulatedWorker && from.machine != deaf && to.machine == deaf,
                Faults.FOR_GOOD);

        assertThat(excluded(night))
                .containsAll(deaf.workers.stream().map(worker -> worker.address).toList());
        assertThat(night.seconds()).isLessThan(broadcasts(cluster).run().seconds() + 12);
    }
}
