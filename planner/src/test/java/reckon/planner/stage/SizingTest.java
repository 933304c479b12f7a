package reckon.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.planner.PlanOptions;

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
}
