package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Edge.Mode;
import reckon.protocol.Message;
import reckon.protocol.Order;

/** Eight workers of eight slots scan and exchange. Homes follow the speeds that the scan shows. */
class UnequalMachinesTest {
    private static final int WORKERS = 8;
    private static final long BYTES = WORKERS * 2_000_000_000L;

    private final Map<Node, Long> received = new HashMap<>();
    private int reshapes;

    /** The first machines are three times slower, at computing and at receiving. */
    private Scenario night(int slow, Mode mode, long seed) {
        var plan = new PlanBuilder();
        plan.mode = mode;
        int scan = plan.scan(80 * WORKERS, 1.5, WORKERS, 0);
        plan.stage(24 * WORKERS, 1.5, plan.hash(scan, 24 * WORKERS, BYTES));
        var night = new Scenario(ClusterModel.of(WORKERS, 1, 8), plan.build(), seed);
        night.simulation.machines.forEach(machine -> machine.in.bytesPerSecond = 240e6);
        IntStream.range(0, slow).mapToObj(night::machine).forEach(machine -> {
            machine.slowness = 3;
            machine.in.bytesPerSecond /= 3;
        });
        night.simulation.network.tap = (_, to, packet) -> {
            packet.payloads().forEach(page -> received.merge(to, (long) page.bytes(), Long::sum));
            reshapes += packet.message() instanceof Message.FromLeader down && down.order() instanceof Order.Reshape
                    ? 1
                    : 0;
            return List.of(packet);
        };
        return night;
    }

    @ParameterizedTest
    @EnumSource(names = {"KEEP", "STREAM"})
    void aSlowMachineIsSentLess(Mode mode) {
        Scenario night = night(2, mode, 1).run();
        assertThat(received.get(night.worker(0))).isLessThan(received.get(night.worker(5)) * 2 / 3);
        assertThat(night.redoneShare()).isZero();
    }

    @Test
    void equalMachinesKeepTheirHomes() {
        assertThat(night(0, Mode.KEEP, 1).run().run.isPublished()).isTrue();
        assertThat(reshapes).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"KEEP", "STREAM"})
    void theRunOutlivesItsLeaderAndAQuickHomeOnceHomesHaveMoved(Mode mode) {
        Scenario night = night(2, mode, 2)
                .whenFinished(0, 40 * WORKERS, (s, _) -> {
                    assertThat(reshapes).isPositive();
                    s.faults.kill(s.leader(), 5);
                    s.faults.kill(s.worker(5), 5, false);
                })
                .run();
        assertThat(night.run.isPublished()).isTrue();
    }
}
