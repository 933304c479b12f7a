package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A sixteenth of the full close, on two workers of eight slots. No stage is worth storing at an ordinary run's price. */
class SafetyNetTest {
    private static final int CHARGES = 2;
    private static final long DEDUP_BYTES = 1_250_000_000;

    private static Scenario close(boolean isPrepared, double scale, long dedupBytes) {
        var plan = new PlanBuilder();
        int scan = plan.scan(48, 0.6 * scale, 2, 0);
        int dedup = plan.stage(48, 2 * scale, plan.hash(scan, 48, (long) (2.7e9 * scale)));
        int charges = plan.stage(48, 1.5 * scale, plan.hash(dedup, 48, (long) (dedupBytes * scale)));
        plan.writes(plan.stage(48, 0.8 * scale, plan.forward(charges, (long) (dedupBytes * scale))));
        var night = new Scenario(ClusterModel.of(2, 1, 8), (isPrepared ? plan.prepared(scan) : plan).build(), 1);
        night.simulation.storesWork = true;
        return night;
    }

    private static Scenario lostInTheCharges(boolean isPrepared) {
        return close(isPrepared, 1, DEDUP_BYTES)
                .whenFinished(CHARGES, 16, (night, _) -> night.share(1).forEach(each -> night.faults.destroy(each, 1)))
                .run();
    }

    @Test
    void aCloseStoresItsDedupAndNothingElse() {
        assertThat(close(true, 1, DEDUP_BYTES).run().simulation.shelf.storedBytes)
                .isBetween(DEDUP_BYTES * 99 / 100, DEDUP_BYTES * 101 / 100);
    }

    @Test
    void soTheLossOfAllWorkersRedoesUnderAQuarter() {
        Scenario calm = close(true, 1, DEDUP_BYTES).run();

        assertThat(lostInTheCharges(true).extraWorkOver(calm)).isLessThan(0.25);
        assertThat(lostInTheCharges(false).extraWorkOver(calm)).isGreaterThan(0.5);
    }

    @Test
    void anUnpreparedRunAndASmallOneStoreNothing() {
        assertThat(close(false, 1, DEDUP_BYTES).run().simulation.shelf.storedBytes)
                .isZero();
        assertThat(close(true, 0.15, DEDUP_BYTES).run().simulation.shelf.storedBytes)
                .isZero();
    }

    @Test
    void norIsOutputStoredThatIsQuickerMadeAgain() {
        Scenario night = close(true, 1, 10 * DEDUP_BYTES);
        night.share(1).forEach(machine -> machine.disk.bytesPerSecond = 1e12);

        assertThat(night.run().simulation.shelf.storedBytes).isZero();
    }

    @Test
    void uploadsWaitWhileAWorkerStoresTheRunsFiles() {
        Scenario night = close(true, 1, DEDUP_BYTES);
        Simulation simulation = night.simulation;
        double[] filesSeconds = {Double.MAX_VALUE};
        double[] lastBegunSeconds = {0};
        simulation.shelf.bytesASecond = 10e6;
        simulation.upload = (_, _) -> {
            filesSeconds[0] = Math.min(filesSeconds[0], simulation.events.seconds());
            return new Upload(20, false);
        };
        simulation.shelf.up = (_, _, then) -> {
            lastBegunSeconds[0] = simulation.events.seconds();
            then.run();
        };

        night.run();

        assertThat(simulation.shelf.storedBytes).isBetween(1L, DEDUP_BYTES * 9 / 10);
        assertThat(lastBegunSeconds[0]).isLessThan(filesSeconds[0] + 1);
    }
}
