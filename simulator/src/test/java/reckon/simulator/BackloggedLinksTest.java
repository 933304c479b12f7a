package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.schedule.AttemptView;

/** Workers scan faster than links carry, and so have seconds of blocks to send. */
class BackloggedLinksTest {
    private static final int WORKERS = 4;

    private final PlanBuilder plan = new PlanBuilder();
    private final int smallScan = plan.scan(WORKERS, 0.5, WORKERS, 0);
    private final int small = plan.stage(WORKERS, 0.3, plan.hash(smallScan, WORKERS, 40_000_000));
    private final int scan = plan.scan(256, 1, WORKERS, 0);
    private final int reader = plan.stage(256, 0.7, plan.hash(scan, 256, 9_000_000_000L), plan.broadcast(small, 1_000));

    private Scenario night(double linkBytesPerSecond) {
        var night = new Scenario(ClusterModel.of(WORKERS, 1, 8), plan.build(), 1);
        night.simulation.machines.forEach(machine -> {
            machine.in.bytesPerSecond = linkBytesPerSecond;
            machine.out.bytesPerSecond = linkBytesPerSecond;
        });
        return night;
    }

    private static LongStream millis(Scenario night, int stage, ToLongFunction<AttemptView> moment) {
        return night.timeline().stream()
                .filter(attempt -> attempt.stage() == stage && attempt.state() == AttemptView.State.FINISHED)
                .mapToLong(moment);
    }

    @Test
    void theFirstReadersDoNotWaitForTheBlocksOfTheLast() {
        Scenario night = night(100e6).run();

        long firstWaveMillis = millis(night, reader, AttemptView::startedMillis)
                .sorted()
                .skip(WORKERS * 8 - 1)
                .findFirst()
                .orElseThrow();
        long scannedMillis = millis(night, scan, AttemptView::endedMillis).max().orElseThrow();
        assertThat(firstWaveMillis - scannedMillis).isLessThan(1_000);
    }

    /** The others wait for its blocks, so it is the first to have done its own tasks. */
    @Test
    void aSlowSenderIsNotTakenForAQuickWorker() {
        var twice = new PlanBuilder();
        int middle = twice.stage(256, 1.4, twice.hash(twice.scan(256, 1, 8, 0), 256, 8_000_000_000L));
        twice.stage(256, 0.3, twice.hash(middle, 256, 5_600_000_000L));
        var night = new Scenario(ClusterModel.of(8, 1, 8), twice.build(), 1);
        night.machine(1).out.bytesPerSecond = 50e6;
        night.run();

        assertThat(night.timeline())
                .filteredOn(attempt -> attempt.stage() == middle && attempt.state() == AttemptView.State.FINISHED)
                .filteredOn(attempt -> attempt.worker().equals(night.worker(1).id))
                .hasSizeLessThan(256 / 8 * 5 / 4);
    }

    @Test
    void aSmallStageThatANewLeaderRunsAgainDoesNotWaitForAHandover() {
        Scenario night = night(150e6)
                .at(6, s -> s.faults.destroy(s.machine(0), Faults.FOR_GOOD))
                .at(9, s -> s.faults.drain(s.worker(1), Faults.FOR_GOOD))
                .at(12, s -> s.faults.pause(s.leader(), Faults.FOR_GOOD))
                .run();

        assertThat(millis(night, small, attempt -> attempt.startedMillis() - attempt.assignedMillis()))
                .anyMatch(waited -> waited > 0)
                .allMatch(waited -> waited < 1_000);
    }
}
