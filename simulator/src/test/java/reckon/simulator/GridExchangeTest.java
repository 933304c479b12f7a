package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Edge.Mode;
import reckon.plan.StagePlan;
import reckon.protocol.PeerMessage;
import reckon.protocol.PeerMessage.Errand;
import reckon.protocol.PeerMessage.Piece;
import reckon.protocol.PeerMessage.Purpose;
import reckon.protocol.Topology;
import reckon.schedule.AttemptView;

class GridExchangeTest {
    private static final int WORKERS = 64;
    private static final ClusterModel SQUARE = ClusterModel.of(WORKERS, 1, 1).withTasks(1, 0, 0);
    private static final long SMALL_BYTES = 1_000L * WORKERS * WORKERS;

    /** What has passed between workers. */
    private static final class Traffic {
        final Map<Node, Set<Node>> peers = new HashMap<>();
        long messages;
        long bytesBetweenMachines;

        Traffic(ClusterModel model, StagePlan plan) {
            this(new Scenario(model, plan, 1));
        }

        Traffic(Scenario night) {
            night.simulation.network.tap = (from, to, packet) -> {
                if (packet.message() instanceof PeerMessage) {
                    peers.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
                    messages++;
                    packet.payloads()
                            .forEach(page -> bytesBetweenMachines += from.machine == to.machine ? 0 : page.bytes());
                }
                return List.of(packet);
            };
            assertThat(night.run().seconds()).isPositive();
        }

        int mostPeers() {
            return peers.values().stream().mapToInt(Set::size).max().orElseThrow();
        }
    }

    private static StagePlan allToAll(Mode mode, long bytes) {
        var plan = new PlanBuilder();
        plan.mode = mode;
        plan.stage(WORKERS, 0.5, plan.hash(plan.stage(WORKERS, 0.5), WORKERS, bytes));
        return plan.build();
    }

    @Test
    void aWorkerTalksOnlyToItsRowAndColumnAndSendsFewerMessages() {
        var flat = new Traffic(SQUARE, allToAll(Mode.KEEP, SMALL_BYTES));
        var grid = new Traffic(SQUARE.withTopology(Topology.GRID), allToAll(Mode.KEEP, SMALL_BYTES));
        assertThat(flat.mostPeers()).isEqualTo(WORKERS - 1);
        assertThat(grid.mostPeers()).isEqualTo(14);
        assertThat(grid.messages).isLessThan(flat.messages / 2);
    }

    @Test
    void idleWorkersAreIntroducedToAllThatTheyWillSendTo() {
        var night = new Scenario(SQUARE.withTopology(Topology.GRID), allToAll(Mode.KEEP, SMALL_BYTES), 1);
        night.simulation.events.runUntil(() -> false, 2);
        Map<Node, List<String>> introduced = new HashMap<>();
        night.simulation.workers().forEach(worker -> introduced.put(worker, worker.neighbours));
        new Traffic(night)
                .peers.forEach((worker, peers) -> assertThat(introduced.get(worker))
                        .hasSizeLessThanOrEqualTo(14 + 8)
                        .containsAll(peers.stream().map(peer -> peer.address).toList()));
    }

    @Test
    void mixedRelaysSmallBlocksAndSendsLargeOnesOnce() {
        ClusterModel mixed = SQUARE.withTopology(Topology.MIXED);
        assertThat(new Traffic(mixed, allToAll(Mode.KEEP, SMALL_BYTES)).mostPeers())
                .isEqualTo(14);
        assertThat(new Traffic(mixed, allToAll(Mode.KEEP, 100 * SMALL_BYTES)).bytesBetweenMachines)
                .isEqualTo(new Traffic(SQUARE, allToAll(Mode.KEEP, 100 * SMALL_BYTES)).bytesBetweenMachines);
    }

    @Test
    void whereMachinesAreRowsABlockCrossesTheNetworkOnce() {
        ClusterModel machines = ClusterModel.of(8, 8, 1).withTasks(1, 0, 0);
        StagePlan plan = allToAll(Mode.KEEP, SMALL_BYTES);
        assertThat(new Traffic(machines.withTopology(Topology.GRID), plan).bytesBetweenMachines)
                .isEqualTo(new Traffic(machines, plan).bytesBetweenMachines);
    }

    @Test
    void aBroadcastEntersEachMachineOnce() {
        var plan = new PlanBuilder();
        plan.stage(WORKERS, 0.5, plan.broadcast(plan.stage(1, 0.1), 100_000));
        var grid = new Traffic(ClusterModel.of(8, 8, 1).withTasks(1, 0, 0).withTopology(Topology.GRID), plan.build());
        assertThat(grid.bytesBetweenMachines).isBetween(7 * 90_000L, 7 * 110_000L);
    }

    @Test
    void aBroadcastEntersEachMachineOfALongRowAboutOnce() {
        var plan = new PlanBuilder();
        plan.stage(256, 0.5, plan.broadcast(plan.stage(1, 0.5), 1_000_000));
        var traffic = new Traffic(ClusterModel.of(64, 4, 1).withTasks(1, 0, 0), plan.build());
        assertThat(traffic.bytesBetweenMachines).isBetween(63_000_000L, (64 + 16) * 1_000_000L);
    }

    @Test
    void pullsAfterALossGoThroughTheGridToo() {
        var night = new Scenario(SQUARE.withTopology(Topology.GRID), allToAll(Mode.KEEP, SMALL_BYTES), 1)
                .at(0.8, s -> s.faults.kill(s.worker(9), Faults.FOR_GOOD, false));
        assertThat(new Traffic(night).mostPeers()).isLessThan(WORKERS / 3);
    }

    @ParameterizedTest
    @EnumSource
    void aRelayThatIsKilledOrPausedCostsLittleAndNobodyElseIsBlamed(Mode mode) {
        var plan = new PlanBuilder();
        plan.mode = mode;
        plan.stage(16, 0.2, plan.hash(plan.stage(16 * 6, 0.3), 16, 4_000_000));
        ClusterModel model = ClusterModel.of(16, 1, 1);
        for (double moment = 0.4; moment < 2.4; moment += 0.2) {
            for (boolean kills : List.of(true, false)) {
                Scenario flat = suffer(new Scenario(model, plan.build(), 1), moment, kills);
                Scenario grid = suffer(new Scenario(model.withTopology(Topology.GRID), plan.build(), 1), moment, kills);
                assertThat(grid.seconds()).isLessThan(flat.seconds() + 1.2);
                assertThat(grid.timeline()).map(AttemptView::note).noneMatch(note -> note.contains("cannot hear"));
            }
        }
    }

    private static Scenario suffer(Scenario night, double moment, boolean kills) {
        return night.at(moment, s -> {
                    if (kills) {
                        s.faults.kill(s.worker(5), Faults.FOR_GOOD, false);
                    } else {
                        s.faults.pause(s.worker(5), Faults.FOR_GOOD);
                    }
                })
                .run();
    }

    @Test
    void aRelayThatAcknowledgesAndPassesNothingOnIsGoneRound() {
        var night = new Scenario(SQUARE.withTopology(Topology.GRID), allToAll(Mode.STREAM, SMALL_BYTES), 1);
        night.simulation.network.tap = (_, to, packet) -> {
            if (to == night.worker(9) && packet.message() instanceof PeerMessage.Blocks blocks) {
                List<Piece> pieces = blocks.pieces().stream()
                        .map(GridExchangeTest::forNobody)
                        .toList();
                var misled = new PeerMessage.Blocks(blocks.run(), blocks.from(), blocks.sequence(), pieces);
                return List.of(new Network.Packet(misled, packet.payloads()));
            }
            return List.of(packet);
        };
        assertThat(new Scenario(SQUARE.withTopology(Topology.GRID), night.plan, 1)
                                .run()
                                .seconds()
                        + 2)
                .isGreaterThan(night.run().seconds());
        assertThat(night.seconds()).as("it waited for the lost blocks").isGreaterThan(1.5);
        assertThat(night.figures().attempts()).isEqualTo(2 * WORKERS);
    }

    private static Piece forNobody(Piece p) {
        Errand errand = p.errand().purpose() == Purpose.ONWARD ? new Errand(Purpose.ONWARD, WORKERS) : p.errand();
        return new Piece(
                errand,
                p.edge(),
                p.producer(),
                p.partition(),
                p.attempt(),
                p.digest(),
                p.blockPages(),
                p.blockBytes(),
                p.blockChecksum(),
                p.firstPage(),
                p.pages());
    }

    @ParameterizedTest
    @CsvSource({"MIXED, false", "GRID, false", "FLAT, true", "MIXED, true", "GRID, true"})
    void stormsBreakNoPromise(Topology topology, boolean streams) {
        assertThat(LongStream.range(0, 100).parallel().mapToObj(seed -> new RandomNight(seed, topology, streams).run()))
                .allMatch(night -> night.submissions.stream().allMatch(Submission::isPublished));
    }
}
