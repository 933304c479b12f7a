package reckon.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;

class ScratchPeakTest {
    private static final PlanOptions OPTIONS = PlanOptions.defaults(new PlanOptions.Cluster(4, 4, 8, 1L << 30));

    private static long peakOfFourEdges(long bytesEach, Edge.Mode mode) {
        StagePlan chain = Chains.of(5, 100, 5, bytesEach);
        return ScratchPeak.bytes(
                EdgePrices.apply(chain, EdgePrices.of(chain, OPTIONS.withEdges(mode))), OPTIONS.cluster());
    }

    @Test
    void edgesThatFitInMemoryNeedNone() {
        assertThat(peakOfFourEdges(100_000_000, Edge.Mode.KEEP)).isZero();
    }

    @Test
    void keptEdgesAddUpAndStreamedOnesGoOnceTheyAreRead() {
        assertThat(peakOfFourEdges(100_000_000_000L, Edge.Mode.KEEP)).isEqualTo(4 * 35_000_000_000L);
        assertThat(peakOfFourEdges(100_000_000_000L, Edge.Mode.STREAM)).isEqualTo(2 * 35_000_000_000L);
    }
}
