package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.stage.EdgePrices;

class LearntPricesTest {
    private static final int WORKERS = 8;
    private static final int NIGHTS = 10;
    private static final StagePlan PLAN =
            PlanBuilder.settlement(WORKERS, 1, Edge.Mode.KEEP, 0).build();

    @Test
    void rareLossesDoNotPayForCopies() {
        assertAutoFollows(new ModeTrial(PLAN, WORKERS, 1, 2, 1), Edge.Mode.KEEP, Edge.Mode.DURABLE);
    }

    @Test
    void frequentLossesOnFastLinksDo() {
        var trial = new ModeTrial(PLAN, WORKERS, 10, 90, 1);
        ModeTrial.Mean auto = assertAutoFollows(trial, Edge.Mode.DURABLE, Edge.Mode.KEEP);
        assertThat(auto.seconds())
                .isLessThan(trial.mean(Edge.Mode.STREAM, NIGHTS).seconds());
        assertThat(auto.lastModes().replace("D", "").length())
                .isLessThan(PLAN.edges().size() / 2);
    }

    /** The two small edges of agreed values leave the same tasks as large ones, which are too dear to copy. */
    @Test
    void noEdgeIsCopiedWhoseTasksWouldRunAgainForAnother() {
        PlanOptions options = PlanOptions.defaults(new PlanOptions.Cluster(WORKERS, WORKERS, WORKERS, 4L << 30));
        assertThat(EdgePrices.of(PLAN, options.withFailureRate(2)))
                .elements(2, 3, 5, 6)
                .allMatch(price -> price.mode() == Edge.Mode.KEEP);
    }

    private static ModeTrial.Mean assertAutoFollows(ModeTrial trial, Edge.Mode better, Edge.Mode worse) {
        ModeTrial.Mean auto = trial.mean(null, NIGHTS);
        assertThat(auto.seconds())
                .isLessThan(1.1 * trial.mean(better, NIGHTS).seconds())
                .isLessThan(trial.mean(worse, NIGHTS).seconds());
        return auto;
    }
}
