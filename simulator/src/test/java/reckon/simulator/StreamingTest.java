package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge;
import reckon.protocol.PeerMessage;
import reckon.protocol.Topology;
import reckon.simulator.SimulatedFolds.Fate;

/** Folding, storing and collecting on whole clusters. Every run's output is checked against the reference. */
class StreamingTest {
    private static final int WORKERS = 40;

    private static Scenario folding() {
        var plan = new PlanBuilder();
        int edge = plan.hash(plan.stage(80, 0.2), 8, 400_000_000);
        plan.folds(plan.stage(8, 2, edge), List.of(edge));
        return new Scenario(ClusterModel.of(8, 1, 1), plan.build(), 1);
    }

    @Test
    void mostInputIsFoldedBeforeItsTaskBegins() {
        assertThat(folding().run().simulation.foldedBytes).isBetween(280_000_000L, 400_000_000L);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "ROOM")
    void aFoldThatGivesUpCostsNoAttempt(Fate fate) {
        Scenario night = folding();
        night.simulation.foldFate = (_, step) -> step.state() == null ? Fate.ROOM : fate;
        assertThat(night.run().simulation.foldedBytes).isLessThan(100_000_000);
        assertThat(night.timeline()).noneMatch(attempt -> attempt.note().contains("checksum"));
        assertThat(night.figures().redoneSeconds()).isZero();
        night.simulation.checkScratchIsCollected();
    }

    @Test
    void damagedBlocksInAndBesideAFoldAreFetchedAgain() {
        Scenario night = folding().whenFinished(0, 60, (s, worker) -> s.faults.rot(worker));
        assertThat(night.run().timeline()).anyMatch(attempt -> attempt.note().contains("checksum"));
        assertThat(night.run.isPublished()).isTrue();
        night.simulation.checkScratchIsCollected();
    }

    /** The warehouse needs 20 s for what the workers compute in a second or so. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10})
    void aSlowStoreCausesNoStormOfCopies(int tasksEach) {
        var plan = new PlanBuilder();
        int tasks = tasksEach * WORKERS;
        plan.writes(plan.stage(tasks, 1.0 / tasksEach, plan.hash(plan.stage(WORKERS, 0.1), tasks, 500_000_000)));
        var slowStore = new Overheads(1, 1, 0, 0, 0, 0, 0, 500_000);
        var night = new Scenario(ClusterModel.of(WORKERS, 1, 1).withProcessors(1, slowStore), plan.build(), 1).run();
        assertThat(night.figures().attempts()).isLessThan(night.figures().tasks() * 105 / 100);
        assertThat(night.seconds()).isLessThan(23);
    }

    @Test
    void anUploadThatHangsIsOvertaken() {
        var plan = new PlanBuilder();
        plan.writes(plan.stage(WORKERS, 0.5));
        var night = new Scenario(ClusterModel.of(WORKERS, 1, 1), plan.build(), 1);
        var uploads = new AtomicInteger();
        night.simulation.upload = (_, _) -> new Upload(uploads.incrementAndGet() == 5 ? 80 : 1, false);
        assertThat(night.run().seconds()).isLessThan(6);
    }

    /** With an upload that fails after the round, the agreed attempt would have no files to publish. */
    @Test
    void aChoiceIsAgreedOnlyOnceItsFilesAreStored() {
        var plan = new PlanBuilder();
        plan.writes(plan.stage(2, 0.1)).round(true, 0);
        var night = new Scenario(ClusterModel.of(3, 1, 1), plan.build(), 1);
        var uploads = new AtomicInteger();
        night.simulation.upload = (_, _) -> new Upload(1, uploads.incrementAndGet() == 1);
        assertThat(night.run().seconds()).isLessThan(3);
        assertThat(night.run.restarts).isZero();
    }

    @Test
    void theReadersOfDurableBlocksDoNotWaitForTheirProducersUpload() {
        var plan = new PlanBuilder();
        plan.mode = Edge.Mode.DURABLE;
        int first = plan.stage(4, 0.1);
        plan.writes(first).writes(plan.stage(4, 0.1, plan.hash(first, 4, 1_000_000)));
        var night = new Scenario(ClusterModel.of(4, 1, 1), plan.build(), 1);
        night.simulation.upload = (_, _) -> new Upload(5, false);
        assertThat(night.run().seconds()).isBetween(5.0, 7.0);
    }

    @Test
    void durableBlocksThatAreDamagedDuringTheUploadAreMadeAgainAtOnce() {
        var plan = new PlanBuilder();
        plan.mode = Edge.Mode.DURABLE;
        int scan = plan.scan(1, 0.1, 4, 1);
        plan.writes(scan).stage(4, 0.1, plan.hash(scan, 4, 1_000_000));
        var night = new Scenario(ClusterModel.of(4, 1, 1), plan.build(), 1);
        night.simulation.upload = (worker, _) -> {
            if (night.faults.fired.isEmpty()) {
                night.faults.rot(worker);
            }
            return Upload.PROMPT;
        };
        assertThat(night.run().seconds()).isLessThan(3);
    }

    private static Scenario collecting(Topology topology) {
        var plan = new PlanBuilder();
        plan.stage(WORKERS, 0.1, plan.broadcast(plan.stage(3 * WORKERS, 1), 500_000));
        return new Scenario(ClusterModel.of(WORKERS, 1, 1).withTopology(topology), plan.build(), 1);
    }

    private static AtomicInteger countBlockMessages(Scenario night) {
        var messages = new AtomicInteger();
        night.simulation.network.tap = (_, _, packet) -> {
            messages.addAndGet(packet.message() instanceof PeerMessage.Blocks ? 1 : 0);
            return List.of(packet);
        };
        return messages;
    }

    /** The first worker collects. Without one, each pair of workers would exchange a message. */
    @ParameterizedTest
    @EnumSource(names = {"FLAT", "GRID"})
    void anotherWorkerCollectsWhenTheCollectorIsLost(Topology topology) {
        Scenario calm = collecting(topology);
        AtomicInteger calmMessages = countBlockMessages(calm);
        calm.run();
        assertThat(calmMessages.get()).isLessThan(10 * WORKERS);
        for (int finished : new int[] {WORKERS, 2 * WORKERS, 3 * WORKERS - 1}) {
            Scenario night = collecting(topology)
                    .whenFinished(0, finished, (s, _) -> s.faults.destroy(s.machine(0), Faults.FOR_GOOD));
            AtomicInteger messages = countBlockMessages(night);
            assertThat(night.run().seconds()).isLessThan(calm.seconds() + 4);
            if (finished <= 2 * WORKERS) {
                // Once the readers have begun, they pull from every producer instead.
                assertThat(messages.get()).isLessThan(10 * WORKERS);
            }
        }
    }
}
