package reckon.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.StagePlan;
import reckon.plan.cost.Conditions;
import reckon.plan.cost.Loss;
import reckon.plan.cost.Measurements;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions;

class EdgePricesTest {
    private static final PlanOptions OPTIONS = PlanOptions.defaults(new PlanOptions.Cluster(500, 500, 500, 3L << 30));
    private static final StagePlan SHORT = Chains.of(3, 1000, 5, 100_000_000_000L);

    @Test
    void withoutFailuresEveryEdgeStreams() {
        assertThat(modes(SHORT, OPTIONS.withFailureRate(0))).containsOnly(Edge.Mode.STREAM);
    }

    @Test
    void aLargeStageIsKeptEvenWhereStreamingIsCheaperOnAverage() {
        EdgePrices.Price price =
                EdgePrices.of(SHORT, OPTIONS.withFailureRate(1e-6)).getFirst();

        assertThat(price.streamSeconds()).isLessThan(price.keepSeconds());
        assertThat(price.mode()).isEqualTo(Edge.Mode.KEEP);
    }

    @Test
    void aLongLineageOnFailingMachinesIsCutByDurableEdges() {
        StagePlan longRun = Chains.of(10, 1000, 60, 400_000_000_000L);

        assertThat(modes(longRun, OPTIONS.withFailureRate(1e-4))).containsOnly(Edge.Mode.KEEP);
        assertThat(modes(longRun, OPTIONS.withFailureRate(0.001))).contains(Edge.Mode.KEEP, Edge.Mode.DURABLE);
    }

    @Test
    void edgesThatComeAfterManyFailuresAreLeftToSpareCopies() {
        assertThat(modes(Chains.of(10, 1000, 60, 400_000_000_000L), OPTIONS.withFailureRate(0.1)))
                .startsWith(Edge.Mode.DURABLE, Edge.Mode.DURABLE, Edge.Mode.DURABLE)
                .endsWith(Edge.Mode.KEEP, Edge.Mode.KEEP, Edge.Mode.KEEP);
    }

    @Test
    void fastLinksAndDisksMakeCopiesPayWhereSlowOnesDoNot() {
        List<Loss> losses = Collections.nCopies(16, new Loss(0, 50, 1, 0.002, false));

        assertThat(modes(SHORT, measured(losses, 1, 1))).containsOnly(Edge.Mode.KEEP);
        assertThat(modes(SHORT, measured(losses, 10, 10))).containsExactly(Edge.Mode.DURABLE, Edge.Mode.KEEP);
        assertThat(modes(SHORT, measured(losses, 10, 10, 0.001)))
                .as("slow syncs")
                .containsOnly(Edge.Mode.KEEP);
    }

    @Test
    void noSpeedHoweverWrongAddsACopyOnAClusterThatLosesNothing() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 500; trial++) {
            double[] factors = random.doubles(Speed.MEASURED.size(), -4, 4)
                    .map(power -> Math.pow(10, power))
                    .toArray();
            assertThat(modes(SHORT, measured(List.of(), factors))).doesNotContain(Edge.Mode.DURABLE);
        }
    }

    @Test
    void fasterProcessorsMakeKeepingAsMuchCheaperAsTheRun() {
        double usual = EdgePrices.of(SHORT, OPTIONS).getFirst().keepSeconds();

        assertThat(EdgePrices.of(SHORT, measured(List.of(), 1, 1, 1, 1, 2))
                        .getFirst()
                        .keepSeconds())
                .isLessThanOrEqualTo(usual / 2);
    }

    @Test
    void aLostZoneCostsMoreThanAMachineAndSparesTheCopiesInOtherZones() {
        StagePlan fine = Chains.of(3, 10_000, 0.5, 100_000_000_000L);
        EdgePrices.Price machine = firstPrice(fine, new Loss(0, 10, 1, 0.002, true));
        EdgePrices.Price zone = firstPrice(fine, new Loss(0, 10, 10, 1.0 / 3, true));
        EdgePrices.Price anyThird = firstPrice(fine, new Loss(0, 10, 10, 1.0 / 3, false));

        assertThat(zone.keepSeconds()).isGreaterThan(4 * machine.keepSeconds());
        assertThat(anyThird.keepSeconds()).isEqualTo(zone.keepSeconds());
        assertThat(anyThird.durableSeconds()).isGreaterThan(zone.durableSeconds());
    }

    @ParameterizedTest
    @EnumSource(Edge.Mode.class)
    void aFixedModeIsObeyed(Edge.Mode mode) {
        assertThat(modes(SHORT, OPTIONS.withEdges(mode))).containsOnly(mode);
    }

    @Test
    void theSlowestOfFiveHundredTakesNearlyTwiceTheMean() {
        assertThat(EdgePrices.stragglerFactor(500)).isCloseTo(1.9, within(0.05));
    }

    private static EdgePrices.Price firstPrice(StagePlan plan, Loss usual) {
        return EdgePrices.of(plan, measured(Collections.nCopies(16, usual))).getFirst();
    }

    /** @param factors of the assumed speeds, in the order of {@link Speed#MEASURED} */
    private static PlanOptions measured(List<Loss> losses, double... factors) {
        List<Measurements.Reading> readings = IntStream.range(0, factors.length)
                .mapToObj(i -> new Measurements.Reading(
                        Speed.MEASURED.get(i), Speed.MEASURED.get(i).assumed() * factors[i], 0))
                .toList();
        return OPTIONS.withConditions(Conditions.ASSUMED.with(new Measurements(readings, losses, 0), 0));
    }

    private static List<Edge.Mode> modes(StagePlan plan, PlanOptions options) {
        return Lists.map(EdgePrices.of(plan, options), EdgePrices.Price::mode);
    }
}
