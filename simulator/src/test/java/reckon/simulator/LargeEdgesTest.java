package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Edge;
import reckon.protocol.Message;
import reckon.protocol.Report;
import reckon.protocol.Topology;

/** Edges of which a worker's share is several times its memory. Every run's output is checked against the reference. */
class LargeEdgesTest {
    private static final int WORKERS = 8;
    private static final long BYTES = 4L * WORKERS * (600L << 20);

    static Scenario large(Edge.Mode mode) {
        var plan = new PlanBuilder();
        plan.mode = mode;
        plan.stage(128, 4, plan.hash(plan.stage(80, 6), 128, BYTES));
        return new Scenario(ClusterModel.of(WORKERS, 1, 1), plan.build(), 1);
    }

    private static Scenario pushingAll(Scenario night) {
        night.simulation.withholdsBeyondBytes = Long.MAX_VALUE;
        return night;
    }

    private static double writesOfAByte(Scenario night) {
        return night.simulation.workers().stream()
                        .mapToDouble(worker -> worker.store.writtenBytes)
                        .sum()
                / BYTES;
    }

    @ParameterizedTest
    @EnumSource(names = {"KEEP", "STREAM"})
    void eachByteIsWrittenOnceAndNobodyAsksTheLeader(Edge.Mode mode) {
        Scenario night = large(mode);
        int[] questions = {0};
        night.simulation.network.tap = (_, _, packet) -> {
            if (packet.message() instanceof Message.FromWorker up && up.report() instanceof Report.Missing) {
                questions[0]++;
            }
            return List.of(packet);
        };
        assertThat(writesOfAByte(night.run())).isLessThanOrEqualTo(1.01);
        assertThat(questions[0]).as("only thieves ask").isLessThan(2 * WORKERS);
        assertThat(night.figures().redoneSeconds()).isZero();
        night.simulation.checkScratchIsCollected();
    }

    @Test
    void pushedAtOnceItWouldBeWrittenTwice() {
        assertThat(writesOfAByte(pushingAll(large(Edge.Mode.KEEP)).run())).isGreaterThan(1.5);
    }

    @Test
    void aLostWorkerCostsNoMoreThanItsOwnShare() {
        Scenario calm = large(Edge.Mode.KEEP).run();
        Scenario night = large(Edge.Mode.KEEP)
                .whenFinished(1, 64, (s, worker) -> s.faults.destroy(worker.machine, 5))
                .run();
        assertThat(night.run.isPublished()).isTrue();
        assertThat(night.extraWorkOver(calm)).isLessThan(1.2 / WORKERS);
    }

    @Test
    void stormsBreakNoPromiseWhenEveryEdgeIsWithheld() {
        LongStream.range(0, Long.getLong("reckon.seeds", 80)).parallel().forEach(seed -> {
            RandomNight night = RandomNight.ofOutages(seed, seed % 4 == 0 ? Topology.MIXED : Topology.FLAT);
            night.simulation.withholdsBeyondBytes = seed % 2 == 0 ? 0 : 100_000;
            assertThat((seed % 3 == 0 ? night.withRevisions() : night).run().submissions)
                    .allMatch(Submission::isPublished);
        });
    }
}
