package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reckon.acceptance.known.ExpectedToFail;
import reckon.ledger.Command;
import reckon.plan.Edge.Mode;
import reckon.protocol.PeerMessage;
import reckon.protocol.PeerMessage.Purpose;
import reckon.protocol.Topology;
import reckon.schedule.AttemptView;

/** Known issues in which a fault costs more than a retry of the tasks that it hit. The real scheduler runs them. */
class CostlyFaultsTest {
    private static final ClusterModel EIGHT = ClusterModel.of(8, 1, 1).withTasks(1, 0, 0);

    private static PlanBuilder exchange(Mode mode, int copies) {
        var plan = new PlanBuilder();
        plan.mode = mode;
        plan.stage(24, 0.5, plan.hash(plan.scan(32, 0.5, 8, copies), 24, 100_000_000));
        return plan;
    }

    @Test
    void aRunWhoseTaskComputesForEverEnds() {
        var plan = new PlanBuilder();
        plan.stage(1, 1);
        Scenario night = new Scenario(ClusterModel.of(2, 1, 1), plan.build(), 1);
        night.simulation.machines.forEach(machine -> night.faults.slowDown(machine, 1e6, Faults.FOR_GOOD));
        night.simulation.submit(night.plan, true);
        boolean hasEnded = night.simulation.finish(3_600);
        ExpectedToFail.because(
                "without a deadline it waits", () -> assertThat(hasEnded).isTrue());
    }

    @Test
    void aLostMachineCostsOnlyItsOwnTasksOnAStreamedEdge() {
        Scenario night = new Scenario(EIGHT, exchange(Mode.STREAM, 0).build(), 1)
                .whenFinished(1, 1, (s, _) -> s.faults.kill(s.worker(2), Faults.FOR_GOOD, false))
                .run();
        assertThat(night.run.failures).isEmpty();
        ExpectedToFail.because(
                "all producers run again",
                () -> assertThat(night.timeline())
                        .filteredOn(attempt -> attempt.stage() == 0 && attempt.state() == AttemptView.State.REDONE)
                        .hasSizeLessThanOrEqualTo(32 / 8));
    }

    /** Each peer takes two open files, which 2,000 workers in shared processes once ran out of. */
    @Test
    void aWorkerInAGridKeepsToItsRowAndColumnWhileRelaysStall() {
        var plan = new PlanBuilder();
        plan.stage(64, 0.5, plan.hash(plan.stage(64, 0.5), 64, 4_000_000));
        Scenario night = new Scenario(ClusterModel.of(64, 1, 1).withTopology(Topology.GRID), plan.build(), 1);
        Set<Node> peers = new HashSet<>();
        night.simulation.network.tap = (from, to, packet) -> {
            if (from == night.worker(0) && packet.message() instanceof PeerMessage) {
                peers.add(to);
            }
            boolean isForARelay = packet.message() instanceof PeerMessage.Blocks blocks
                    && blocks.pieces().stream().anyMatch(piece -> piece.errand().purpose() == Purpose.ONWARD);
            return isForARelay ? List.of() : List.of(packet);
        };
        assertThat(night.run().run.failures).isEmpty();
        ExpectedToFail.because(
                "it pulls from every producer directly", () -> assertThat(peers).hasSizeLessThanOrEqualTo(4 * 8));
    }

    @Test
    void aLateCopyIsUsedThoughNoPinnedOneWasEverRead() {
        var plan = new PlanBuilder();
        plan.stage(2, 10, plan.hash(plan.scan(8, 0.2, 1, 1), 2, 10_000_000));
        var night = new Scenario(ClusterModel.of(3, 1, 1).withTasks(1, 0, 0), plan.build(), 1);
        night.machine(1).hasLateCopy = _ -> true;
        night.faults.kill(night.worker(1), 3.5, true);
        night.at(0.5, s -> s.faults.kill(s.worker(0), Faults.FOR_GOOD, true)).runFor(2 * 3_600);
        assertThat(night.run.failures).allMatch(error -> error.contains("cancel the run and submit it again"));
        ExpectedToFail.because(
                "it waits for a pinned copy",
                () -> assertThat(night.run.failures).isEmpty());
    }

    @Test
    void aLeaderThatIsLostWhileAChoiceIsDrawnAgainCostsNoOtherWork() {
        Scenario night = new LostChoiceTest().night();
        night.simulation.consensus.beforeCommit = night.simulation.consensus.beforeCommit.andThen(command -> {
            if (command instanceof Command.Restart restart && restart.execution() == 0) {
                night.at(0.002, s -> s.faults.kill(s.leader(), 1));
            }
        });

        double extraWork =
                night.run().extraWorkOver(new LostChoiceTest().night().run());

        assertThat(night.run.failures).isEmpty();
        ExpectedToFail.because(
                "the run starts from its input", () -> assertThat(extraWork).isLessThan(0.1));
    }

    @Test
    void aRunOnADeadStoreGivesUpThoughAnotherFillsAllSlotsAndTheLeaderChanges() {
        Scenario night = StandstillTest.deadStoreBesideALongTask().at(3_000, s -> s.faults.kill(s.leader(), 1));
        night.simulation.submit(night.plan, true);

        boolean hasEnded = night.simulation.finish(4_500);

        assertThat(night.simulation.finish(4_000)).isTrue();
        ExpectedToFail.because(
                "a new leader counts the hour from its last wait for a slot",
                () -> assertThat(hasEnded).isTrue());
    }
}
