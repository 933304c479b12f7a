package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge.Mode;
import reckon.protocol.Message;
import reckon.protocol.PeerMessage;
import reckon.protocol.Report;

/** Workers get notice, and leave once the others have what they held. */
class DrainTest {
    private static final int MACHINES = 24;
    private static final ClusterModel CLUSTER = ClusterModel.of(MACHINES, 1, 1);

    private static Scenario settlement(Mode mode) {
        return new Scenario(
                CLUSTER, PlanBuilder.settlement(MACHINES, 0.5, mode, 0).build(), 1);
    }

    private static void drain(Scenario night, int workers) {
        List.copyOf(night.simulation.workers().subList(0, workers))
                .forEach(worker -> night.faults.drain(worker, Faults.FOR_GOOD));
    }

    @ParameterizedTest
    @CsvSource({
        "KEEP, 1, 120",
        "KEEP, 2, 24",
        "KEEP, 4, 24",
        "DURABLE, 1, 120",
        "DURABLE, 2, 24",
        "STREAM, 1, 120",
        "STREAM, 2, 24"
    })
    void nothingIsRedoneWhenAThirdLeaves(Mode mode, int stage, int finished) {
        Scenario night = settlement(mode)
                .whenFinished(stage, finished, (s, _) -> drain(s, MACHINES / 3))
                .run();
        assertThat(night.simulation.workers()).hasSize(MACHINES * 2 / 3);
        // A streamed block that a reader asks for while it is on its way may be made again.
        assertThat(night.redoneShare()).isLessThanOrEqualTo(mode == Mode.STREAM ? 0.01 : 0);
        assertThat(night.seconds()).isLessThan(2 * settlement(mode).run().seconds());
    }

    @ParameterizedTest
    @CsvSource({"25000, true", "120000, false"})
    void aLongTaskIsFinishedIfTheNoticeAllows(long noticeMillis, boolean isRedone) {
        var plan = new PlanBuilder();
        plan.stage(MACHINES, 1, plan.hash(plan.stage(MACHINES, 60), MACHINES, 1_000_000));
        Scenario night = new Scenario(CLUSTER, plan.build(), 1)
                .at(10, s -> s.faults.drain(s.worker(0), Faults.FOR_GOOD, noticeMillis))
                .run();
        assertThat(night.simulation.workers()).hasSize(MACHINES - 1);
        assertThat(night.redoneShare() > 0).isEqualTo(isRedone);
    }

    /** Four workers of eight slots hold 4 GB of forward blocks when one gets notice. Its link would need 10 s for its share. */
    private static Scenario forwardChain(long noticeMillis, List<Integer> copiedEdges) {
        var plan = new PlanBuilder();
        int first = plan.stage(64, 1);
        int second = plan.stage(64, 1, plan.forward(first, 4_000_000_000L));
        int forward = plan.forward(second, 4_000_000_000L);
        int barrier = plan.stage(1, 2, plan.hash(second, 1, 1_000));
        plan.stage(64, 1, forward, plan.broadcast(barrier, 1_000));
        var night = new Scenario(ClusterModel.of(4, 1, 8), plan.build(), 1);
        night.machine(0).out.bytesPerSecond = 100e6;
        night.simulation.network.tap = (_, _, packet) -> {
            if (packet.message() instanceof PeerMessage.Blocks blocks) {
                blocks.pieces().stream()
                        .filter(piece -> piece.errand().equals(PeerMessage.Errand.REPLICA))
                        .forEach(piece -> copiedEdges.add(piece.edge()));
            }
            return List.of(packet);
        };
        return night.whenFinished(second, 64, (s, _) -> s.faults.drain(s.worker(0), Faults.FOR_GOOD, noticeMillis));
    }

    @Test
    void aWorkerWithNoticeRunsTheReadersOfItsOwnBlocks() {
        List<Integer> copiedEdges = new ArrayList<>();
        Scenario night = forwardChain(25_000, copiedEdges).run();
        assertThat(copiedEdges).isEmpty();
        assertThat(night.redoneShare()).isZero();
        assertThat(night.seconds()).isLessThan(11);
    }

    @Test
    void withTooLittleNoticeItHandsOverOnlyWhatIsStillToBeRead() {
        List<Integer> copiedEdges = new ArrayList<>();
        assertThat(forwardChain(8_000, copiedEdges).run().run.isPublished()).isTrue();
        assertThat(copiedEdges).contains(1).doesNotContain(0);
    }

    @Test
    void aNewLeaderDoesNotRunAgainWhatWasNotWorthHandingOver() {
        var plan = new PlanBuilder();
        int second = plan.stage(16, 1, plan.forward(plan.stage(16, 1), 16_000_000));
        plan.stage(3, 20, plan.hash(second, 3, 1_000_000));
        List<Integer> stages = new ArrayList<>();
        Scenario night = new Scenario(ClusterModel.of(4, 1, 2), plan.build(), 1)
                .at(8, s -> s.faults.drain(s.worker(3), Faults.FOR_GOOD, 3_000))
                .at(12, s -> {
                    s.simulation.onStart = (_, job) -> stages.add(job.stage());
                    s.faults.kill(s.leader(), Faults.FOR_GOOD);
                });
        assertThat(night.run().run.isPublished()).isTrue();
        assertThat(stages).doesNotContain(0, second);
    }

    @Test
    void theSlotsWantedAreTheTasksThatCouldRunNow() {
        var plan = new PlanBuilder();
        plan.stage(3, 60, plan.hash(plan.stage(5 * MACHINES, 10), 3, 1_000_000));
        List<Integer> wanted = new ArrayList<>();
        var night = new Scenario(CLUSTER, plan.build(), 1);
        for (int second : new int[] {5, 80}) {
            night.at(second, s -> s.leader().schedule(it -> wanted.add(it.slotsWanted())));
        }
        night.run();
        assertThat(wanted).containsExactly(5 * MACHINES, 3);
    }

    /** The durable copy has only one of the two edges, so it cannot stand in for the worker that leaves. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTaskWithADurableEdgeStillHandsOverItsOtherEdge(boolean killsLeader) {
        var plan = new PlanBuilder();
        int producers = plan.stage(2 * MACHINES, 2);
        int kept = plan.hash(producers, 2 * MACHINES, 100_000_000);
        plan.mode = Mode.DURABLE;
        plan.stage(2 * MACHINES, 1, kept, plan.hash(producers, 2 * MACHINES, 1_000_000));
        Scenario night = new Scenario(CLUSTER, plan.build(), 1)
                .at(2.8, s -> {
                    if (killsLeader) {
                        s.faults.kill(s.leader(), Faults.FOR_GOOD);
                    }
                })
                .at(3.5, s -> drain(s, MACHINES / 3))
                .run();
        assertThat(night.redoneShare()).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {5.9, 6.5})
    void tasksThatFinishWhileTheirWorkersDrainAreHandedOverToo(double seconds) {
        Scenario night = new Churn(MACHINES, 0)
                .night(1, Faults.FOR_GOOD)
                .at(seconds, s -> drain(s, MACHINES / 3))
                .run();
        assertThat(night.redoneShare()).isZero();
    }

    @Test
    void aNewLeaderGoesOnWithIt() {
        Scenario night = settlement(Mode.KEEP)
                .at(5, s -> drain(s, MACHINES / 3))
                .at(5.2, s -> s.faults.kill(s.leader(), Faults.FOR_GOOD))
                .at(9, s -> assertThat(s.simulation.workers()).hasSize(MACHINES * 2 / 3))
                .run();
        assertThat(night.redoneShare()).isLessThan(0.001);
    }

    @Test
    void agreedChoicesOutliveBothOfTheirHoldersAndTheirHeirs() {
        var plan = new PlanBuilder();
        int choice = plan.stage(48, 0.1);
        plan.stage(48, 2, plan.hash(choice, 48, 10_000_000));
        Scenario night = new Scenario(CLUSTER, plan.round(true, choice).build(), 1)
                .at(1, s -> drain(s, 16))
                .at(5, s -> drain(s, 6))
                .run();
        assertThat(night.simulation.workers()).hasSize(2);
        assertThat(night.run.restarts).isZero();
        assertThat(night.figures().redoneSeconds()).isZero();
    }

    @Test
    void anIdleWorkerLeavesAtOnceAndOneWithALongTaskWithinItsNotice() {
        var plan = new PlanBuilder();
        plan.stage(MACHINES, 100);
        Scenario night = new Scenario(CLUSTER, plan.build(), 1);
        drain(night, 1);
        assertThat(night.simulation.events.runUntil(
                        () -> night.simulation.workers().size() == MACHINES - 1, 0.1))
                .isTrue();
        night.at(1, s -> drain(s, 1))
                .at(25, s -> assertThat(s.simulation.workers()).hasSize(MACHINES - 1))
                .at(27, s -> assertThat(s.simulation.workers()).hasSize(MACHINES - 2));
        assertThat(night.run().seconds()).isGreaterThan(27);
    }

    @Test
    void aWorkerStaysForARunThatTheNewLeaderHasNotTakenOverYet() {
        Scenario night = settlement(Mode.KEEP)
                .at(5, s -> s.faults.kill(s.leader(), Faults.FOR_GOOD))
                .at(5.1, s -> drain(s, MACHINES / 3));
        night.simulation.network.tap = (_, _, packet) -> packet.message() instanceof Message.FromWorker from
                        && from.report() instanceof Report.Shape
                        && night.simulation.events.seconds() < 9
                ? List.of()
                : List.of(packet);

        assertThat(night.run().extraWorkOver(settlement(Mode.KEEP).run())).isLessThan(0.03);
    }
}
