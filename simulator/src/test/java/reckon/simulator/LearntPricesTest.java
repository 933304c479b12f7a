package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.plan.StagePlan;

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
        assertAutoFollows(new ModeTrial(PLAN, WORKERS, 10, 90, 1), Edge.Mode.DURABLE, Edge.Mode.KEEP);
    }

    private static void assertAutoFollows(ModeTrial trial, Edge.Mode better, Edge.Mode worse) {
        assertThat(trial.mean(null, NIGHTS).seconds())
                .isLessThan(1.1 * trial.mean(better, NIGHTS).seconds())
                .isLessThan(trial.mean(worse, NIGHTS).seconds());
    }
}
