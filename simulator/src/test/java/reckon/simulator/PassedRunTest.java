package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.commit.Request;
import reckon.ledger.Run;
import reckon.ledger.Terms;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.plan.published.Receipt;

/** Runs pass a committed one that cannot be made again, while the store fails, leaders die and ledgers are lost. */
class PassedRunTest {
    private static final double STORM_SECONDS = 10;

    @Test
    void unrelatedRunsArePublishedAndEverySeriesGoesOnWithoutAGap() {
        List<Night> nights = LongStream.range(0, Long.getLong("reckon.seeds", 100))
                .parallel()
                .mapToObj(seed -> new Night(seed).run())
                .toList();
        for (String fault : List.of("the ledger is lost", "staging is lost", "kill c")) {
            assertThat(nights).anyMatch(night -> night.store.hasFired(fault));
        }
        assertThat(nights).anyMatch(night -> night.stuck.isPublished());
    }

    private static final class Night {
        final Simulation simulation;
        final RandomStore store;
        final Submission stuck;
        private final long seed;
        private final StagePlan plan;

        Night(long seed) {
            this.seed = seed;
            simulation = new Simulation(ClusterModel.of(2, 2, 1), seed);
            simulation.resubmissions = 5;
            simulation.forgivingUntilMillis = Long.MAX_VALUE;
            store = new RandomStore(seed, simulation, new Faults(simulation));
            var small = new PlanBuilder();
            small.stage(2, 0.01);
            plan = small.build();
            stuck = simulation.submit(plan, true);
        }

        Night run() {
            loseFilesAndInput();
            Submission behind = simulation.submit(plan, true);
            List<Submission> unrelated = new ArrayList<>();
            var random = new SplittableRandom(seed);
            for (int run = 0; run < 8; run++) {
                simulation.events.after(
                        random.nextDouble(STORM_SECONDS / 2),
                        () -> unrelated.add(
                                simulation.submit(plan, random.nextInt(4) > 0, "S" + random.nextInt(3), Terms.NORMAL)));
            }
            store.sparedKey = stuck.key;
            store.strikeWithin(STORM_SECONDS);
            simulation.events.runUntil(() -> false, STORM_SECONDS);
            boolean wasPassedByAll = simulation.events.runUntil(
                    () -> unrelated.stream().allMatch(run -> run.isPublished() || run.isGivenUp), 120);
            assertThat(wasPassedByAll).as("seed %d", seed).isTrue();
            assertThat(behind.isPublished()).as("seed %d", seed).isFalse();
            checkOrderOfLearntRuns();

            store.sparedKey = "";
            simulation.taskFailure = _ -> null;
            assertThat(simulation.finish(900)).as("seed %d", seed).isTrue();
            assertThat(behind.isPublished()).as("seed %d", seed).isTrue();
            store.checkAllIsSettled();
            return this;
        }

        private void loseFilesAndInput() {
            simulation.passage = (_, request) -> {
                if (request instanceof Request.Publish(var run)) {
                    simulation.store.staging.clear();
                    simulation.taskFailure = job ->
                            job.run().startsWith(run.receipt().runId())
                                    ? new ReckonException(ReckonException.Kind.DATA, "The input has changed")
                                    : null;
                }
                return Passage.PROMPT;
            };
            simulation.events.runUntil(() -> false, 3);
            assertThat(simulation.consensus.leader().status().obstacle(simulation.consensus.view()))
                    .hasValueSatisfying(text -> assertThat(text).contains("reckon void " + stuck.key));
        }

        private void checkOrderOfLearntRuns() {
            String own = simulation.consensus.view().ledgerId() + "-";
            List<String> learnt =
                    Lists.filter(Lists.map(simulation.consensus.view().runs(), Run::id), id -> !id.startsWith(own));
            List<String> entered =
                    Lists.distinct(Lists.map(simulation.store.read(null).receipts(), Receipt::runId));
            assertThat(learnt).as("seed %d", seed).isEqualTo(Lists.filter(entered, learnt::contains));
        }
    }
}
