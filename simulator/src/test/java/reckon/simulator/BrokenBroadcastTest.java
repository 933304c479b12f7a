package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.protocol.PeerMessage;
import reckon.protocol.RelayTree;
import reckon.protocol.Topology;

/** A broadcast to all workers whose tree breaks. */
class BrokenBroadcastTest {
    private static final int WORKERS = 100;
    private static final int PRODUCERS = 20;

    private final Map<Node, Set<Node>> askers = new HashMap<>();

    private Scenario night(int workersEach, Topology topology, Network.Tap fault) {
        var plan = new PlanBuilder();
        int table = plan.broadcast(plan.stage(PRODUCERS, 0.5), 2_000_000);
        plan.stage(WORKERS, 30, table, plan.hash(plan.stage(1, 5), WORKERS, 1_000));
        ClusterModel model = ClusterModel.of(WORKERS / workersEach, workersEach, 1)
                .withTasks(1, 0, 0)
                .withTopology(topology);
        var night = new Scenario(model, plan.build(), 1);
        night.simulation.network.tap = (from, to, packet) -> {
            if (packet.message() instanceof PeerMessage.Fetch fetch && fetch.edge() == table) {
                askers.computeIfAbsent(to, _ -> new HashSet<>()).add(from);
            }
            return fault.pass(from, to, packet);
        };
        return night;
    }

    /** Relays acknowledge messages whose blocks they never see. */
    private static List<Network.Packet> withoutTrees(Network.Packet packet) {
        if (packet.message() instanceof PeerMessage.Blocks blocks
                && blocks.pieces().stream().anyMatch(piece -> piece.errand().workers() > 0)) {
            var empty = new PeerMessage.Blocks(blocks.run(), blocks.from(), blocks.sequence(), List.of());
            return List.of(new Network.Packet(empty, List.of()));
        }
        return List.of(packet);
    }

    @ParameterizedTest
    @CsvSource({"1, FLAT", "1, MIXED", "4, GRID"})
    void thoseBelowALostRelayGetItsBlocksUnasked(int workersEach, Topology topology) {
        Scenario night = night(workersEach, topology, (_, _, packet) -> List.of(packet))
                .at(0.3, s -> s.faults.pause(s.machine(9).workers.getLast(), Faults.FOR_GOOD))
                .run();
        assertThat(night.run.isPublished()).isTrue();
        assertThat(askers).isEmpty();
    }

    @Test
    void blocksThatAllLackAreNotPulledFromOneWorkerByAll() {
        Scenario night = night(1, Topology.FLAT, (_, _, packet) -> withoutTrees(packet));
        assertThat(night.run().figures().attempts()).isEqualTo(night.figures().tasks());
        assertThat(askers.values()).isNotEmpty().allMatch(each -> each.size() <= 2 * RelayTree.FAN_OUT);
    }

    @Test
    void aReaderThatGetsNothingFromAnotherTurnsToTheProducers() {
        Scenario night = night(
                1,
                Topology.FLAT,
                (_, _, packet) -> packet.message() instanceof PeerMessage.Fetch fetch
                                && fetch.wanted().attempts().length == 0
                        ? List.of()
                        : withoutTrees(packet));
        assertThat(night.run().figures().attempts()).isEqualTo(night.figures().tasks());
        assertThat(askers.values()).anyMatch(each -> each.size() > WORKERS / 2);
    }
}
