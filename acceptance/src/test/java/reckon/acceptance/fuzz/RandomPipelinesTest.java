package reckon.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** For other seeds, set {@code -Dfuzz.first=N -Dfuzz.seeds=COUNT}, and perhaps {@code -Dfuzz.threads}. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RandomPipelinesTest")
class RandomPipelinesTest {
    private static final int USUAL_SEEDS = 200;

    /**
     * A variance, a sum of fractions, a moved filter whose TRY was inlined down to constants, NaN beside next_number, and
     * tiles and numbers of equal intervals.
     */
    @Test
    void seedsThatOnceFailedPass(@TempDir Path folder) throws InterruptedException, ExecutionException {
        Campaign campaign = Campaign.run(
                List.of(
                        611_321L,
                        703_996L,
                        720_031L,
                        770_030L,
                        3_201_089L,
                        3_300_247L,
                        3_300_544L,
                        3_301_228L,
                        4_202_272L,
                        6_100_931L),
                1,
                folder);
        assertThat(campaign.faults()).isEmpty();
        assertThat(campaign.skipped()).isZero();
    }

    @Test
    void everyPlanGivesTheRowsAndTypesOfTheReference(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws InterruptedException, ExecutionException {
        long first = Long.getLong("fuzz.first", 0);
        List<Long> seeds = LongStream.range(first, first + Integer.getInteger("fuzz.seeds", USUAL_SEEDS))
                .boxed()
                .toList();
        Campaign campaign = Campaign.run(seeds, Integer.getInteger("fuzz.threads", 2), folder);
        System.out.println(campaign);
        assertThat(campaign.faults()).isEmpty();
        assertThat(campaign.skipped()).as("pipelines that DuckDB cannot run").isLessThanOrEqualTo(seeds.size() / 200);
        if (seeds.size() >= USUAL_SEEDS) {
            assertThat(campaign.operatorsAndRules())
                    .contains("AssignRange", "Dedup", "Limit", "Numbering", "Sieve", "Union", "Unnest", "Window");
        }
    }

    @Test
    void aRevisedPlanDoesTooAndInheritsOnlyEqualRows(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws InterruptedException, ExecutionException {
        long first = Long.getLong("fuzz.first", 0);
        List<Long> seeds = LongStream.range(first, first + Integer.getInteger("fuzz.seeds", USUAL_SEEDS / 4))
                .boxed()
                .toList();

        Campaign campaign = Campaign.run(Engine.Mode.REVISED, seeds, Integer.getInteger("fuzz.threads", 2), folder);

        System.out.println(campaign);
        assertThat(campaign.faults()).isEmpty();
        assertThat(campaign.operatorsAndRules()).contains("revised", "inherited");
    }

    @Test
    void soDoesAPlanThatFindsSomeRowsStored(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws InterruptedException, ExecutionException {
        long first = Long.getLong("fuzz.first", 0);
        List<Long> seeds = LongStream.range(first, first + Integer.getInteger("fuzz.seeds", USUAL_SEEDS / 4))
                .boxed()
                .toList();

        Campaign campaign = Campaign.run(Engine.Mode.SHELVED, seeds, Integer.getInteger("fuzz.threads", 2), folder);

        System.out.println(campaign);
        assertThat(campaign.faults()).isEmpty();
        assertThat(campaign.operatorsAndRules()).contains("reused");
    }
}
