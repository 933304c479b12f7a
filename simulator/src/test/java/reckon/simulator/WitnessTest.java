package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.protocol.Message;
import reckon.protocol.Order;

/** The leader is lost with some workers, after a branch has finished and its large input has been freed. */
class WitnessTest {
    private static final int MACHINES = 9;
    private static final int SCANS_EACH = 4;

    private static int scansRedoneAfter(int zones, Consumer<Scenario> fault) {
        var plan = new PlanBuilder();
        int scan = plan.scan(SCANS_EACH * MACHINES, 0.5, MACHINES, 0);
        int branch = plan.stage(MACHINES, 0.1, plan.hash(scan, MACHINES, 100_000_000));
        plan.stage(MACHINES, 0.1, plan.forward(branch, 1_000), plan.broadcast(branch, 1_000));
        plan.stage(10 * MACHINES, 2, plan.hash(scan, 10 * MACHINES, 100_000_000));
        var model = ClusterModel.of(MACHINES, 1, 1).withTasks(1, 0, 0);
        var night = new Scenario(new Simulation(model, 1, zones), plan.build());
        var isFreed = new AtomicBoolean();
        night.simulation.network.tap = (_, _, packet) -> {
            if (packet.message() instanceof Message.FromLeader message
                    && message.order() instanceof Order.Release
                    && !isFreed.getAndSet(true)) {
                night.at(0.5, fault);
            }
            return List.of(packet);
        };
        var scans = new AtomicInteger();
        night.simulation.onFinish = (_, job) -> scans.addAndGet(job.stage() == scan ? 1 : 0);
        assertThat(night.run().run.isPublished()).isTrue();
        assertThat(night.faults.fired).hasSizeGreaterThan(1);
        assertThat(night.simulation.consensus.term()).isGreaterThan(1);
        return scans.get() - SCANS_EACH * MACHINES;
    }

    private static void killWithLeader(Scenario night, int worker) {
        night.faults.kill(night.leader(), Faults.FOR_GOOD);
        night.faults.kill(night.worker(worker), Faults.FOR_GOOD, false);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 8})
    void aWorkerCostsOnlyItsOwnTasks(int worker) {
        assertThat(scansRedoneAfter(1, night -> killWithLeader(night, worker))).isEqualTo(SCANS_EACH);
    }

    /** One of the second workers is the first one's witness. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void soDoesOneThatWasLostBefore(int second) {
        int redone = scansRedoneAfter(1, night -> {
            night.faults.kill(night.worker(0), Faults.FOR_GOOD, false);
            night.at(2, _ -> killWithLeader(night, second));
        });
        assertThat(redone).isLessThanOrEqualTo(3 * SCANS_EACH);
    }

    @Test
    void soDoesAZone() {
        int redone = scansRedoneAfter(3, night -> {
            night.faults.kill(night.leader(), Faults.FOR_GOOD);
            night.share(3).forEach(machine -> night.faults.destroy(machine, Faults.FOR_GOOD));
        });
        assertThat(redone).isEqualTo(SCANS_EACH * MACHINES / 3);
    }
}
