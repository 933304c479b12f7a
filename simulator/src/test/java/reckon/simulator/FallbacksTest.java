package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.exchange.Job;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;

class FallbacksTest {
    private static Scenario night(PlanBuilder plan, Kind kind, Predicate<Job> fails) {
        var night = new Scenario(ClusterModel.of(3, 1, 2), plan.build(), 1);
        night.simulation.taskFailure = job -> fails.test(job) ? new ReckonException(kind, "it does not work") : null;
        return night.run();
    }

    private static PlanBuilder plan() {
        var plan = new PlanBuilder();
        plan.writes(plan.stage(4, 1, plan.hash(plan.scan(8, 1, 3, 0), 4, 1_000_000)));
        return plan;
    }

    private static boolean isOne(Job job, int stage) {
        return job.stage() == stage && job.task() == 1;
    }

    @ParameterizedTest
    @EnumSource(names = {"MEMORY", "TRANSIENT"})
    void aScanThatFailsWithStoredRowsIsTriedWithoutThem(Kind kind) {
        Scenario night = night(plan().prepared(0), kind, job -> isOne(job, 0) && job.reuses());

        assertThat(night.run.failures).isEmpty();
        assertThat(night.run.isPublished()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"MEMORY", "TRANSIENT"})
    void oneThatFailsEitherWayStillFailsItsRun(Kind kind) {
        assertThat(night(plan().prepared(0), kind, job -> isOne(job, 0)).run.failures)
                .singleElement()
                .asString()
                .contains("it does not work");
    }

    @ParameterizedTest
    @EnumSource(names = {"MEMORY", "TRANSIENT"})
    void aReaderOfRegroupedRowsStartsItsRunAgainWithoutThemOnce(Kind kind) {
        Scenario passing = night(
                plan().regrouped(0), kind, job -> isOne(job, 1) && job.run().endsWith(".0"));
        Scenario lasting = night(plan().regrouped(0), kind, job -> isOne(job, 1));

        assertThat(passing.run.isPublished()).isTrue();
        assertThat(passing.run.restarts).isOne();
        assertThat(lasting.run.failures).hasSize(1);
        assertThat(lasting.run.restarts).isOne();
    }

    @Test
    void onePassingFailureDoesNotCostTheStoredRows() {
        int[] failures = {0};

        night(plan().prepared(0), Kind.MEMORY, job -> {
            assertThat(job.reuses()).isTrue();
            return isOne(job, 0) && failures[0]++ == 0;
        });

        assertThat(failures[0]).isGreaterThan(1);
    }
}
