package reckon.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

class SizingTest {
    @Test
    void noEstimateMakesMoreBlocksThanTheWorkersHold() {
        Sizing small = new Sizing(PlanOptions.defaults(new PlanOptions.Cluster(1, 2, 2, 500L << 20)));

        assertThat(small.partitions(1e10, 1e12)).isBetween(100, 400);
    }

    @Test
    void aLargeClusterStillSizesALargeNightByMemory() {
        Sizing large = new Sizing(PlanOptions.defaults(new PlanOptions.Cluster(500, 500, 500, 3L << 30)));

        assertThat(large.partitions(3e10, 3e12)).isEqualTo(9500);
    }

    @Test
    void theLargerTheClusterTheFewerWavesOfPartitionsItHas() {
        assertThat(of(96, 1).partitions(1e10, 0)).isEqualTo(3 * 96);
        assertThat(of(200, 1).partitions(1e10, 0)).isEqualTo(2 * 200);
        assertThat(of(1000, 1).partitions(1e10, 0)).isBetween(980, 999);

        PlanOptions large = PlanOptions.defaults(new PlanOptions.Cluster(1000, 1000, 1000, 3L << 30));
        assertThat(new Sizing(large.switchOff(Rule.USE_ONE_WAVE)).partitions(1e10, 0))
                .isEqualTo(2000);
    }

    @Test
    void largeWorkIsCutForWorkersThatHaveYetToComeAndSmallWorkIsNot() {
        assertThat(of(16, 1).scanTasks(3e10, 1500)).isEqualTo(of(128, 1).scanTasks(3e10, 1500));
        assertThat(of(16, 1).partitions(1.5e9, 0)).isEqualTo(of(128, 1).partitions(1.5e9, 0));
        assertThat(of(8, 1).scanTasks(2e8, 20)).isEqualTo(10 * 8);
        assertThat(of(8, 1).partitions(4e7, 0)).isEqualTo(3 * 8);
    }

    @Test
    void aPartitionMustSaveMoreThanItsBlocksAndMessagesCost() {
        assertThat(of(4000, 1).partitions(2e8, 0)).isEqualTo(632);
    }

    @Test
    void machinesWithSeveralWorkersGetEqualShares() {
        assertThat(of(1000, 4).partitions(3e9, 0)).isEqualTo(2000);
        assertThat(of(1000, 4).partitions(1e6, 2100 * 0.1 * (3L << 30))).isEqualTo(3000);
    }

    @Test
    void aScanOnThousandsOfWorkersHasOnlyAFewTasksForEach() {
        assertThat(of(500, 1).scanTasks(3e10, 3000)).isEqualTo(10 * 500);
        assertThat(of(1000, 4).scanTasks(3e10, 3000)).isEqualTo(3 * 4000);
    }

    private static Sizing of(int machines, int workersEach) {
        int workers = machines * workersEach;
        return new Sizing(PlanOptions.defaults(new PlanOptions.Cluster(machines, workers, workers, 3L << 30)));
    }
}
