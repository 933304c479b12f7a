package reckon.simulator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost workers hold a run, unless its own tasks end them. */
class AttemptLimitTest {
    private static final int STORM_SECONDS = 150;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aKillEveryHalfSecondAmongEightWorkersOnlyHoldsTheRun(long seed) {
        var night = new Scenario(ClusterModel.of(8, 1, 1), new Churn(8, 0).plan(), seed);
        var random = new SplittableRandom(seed);
        for (int kill = 1; kill <= 2 * STORM_SECONDS; kill++) {
            night.at(0.5 * kill, s -> {
                List<SimulatedWorker> alive = s.simulation.workers();
                s.faults.kill(alive.get(random.nextInt(alive.size())), 1 + seed % 3, seed % 2 == 0);
            });
        }
        assertThat(night.run().run.failures).isEmpty();
        assertThat(night.timeline().stream()
                        .collect(groupingBy(attempt -> List.of(attempt.stage(), attempt.task()), counting()))
                        .values())
                .anyMatch(attempts -> attempts > 24);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 3", "200, 1", "200, 3"})
    void tasksThatEndTheirMachinesFailTheRunSoon(int deadlyTasks, int workersAMachine) {
        var plan = new PlanBuilder();
        plan.stage(4, 0.1, plan.hash(plan.stage(200, 0.3), 4, 1_000_000));
        var night = new Scenario(ClusterModel.of(4, workersAMachine, 1), plan.build(), 1);
        night.simulation.onStart = (worker, job) -> {
            if (job.stage() == 0 && job.task() < deadlyTasks) {
                List.copyOf(worker.machine.workers).forEach(each -> night.faults.kill(each, 2, true));
            }
        };
        assertThat(night.runFor(400).run.failures).singleElement().asString().contains("Gave up on task");
    }

    @Test
    void aStormThatTakesTheOnlyWorkerEachTimeIsNotHeldAgainstItsTask() {
        var plan = new PlanBuilder();
        plan.stage(1, 10);
        var night = new Scenario(ClusterModel.of(1, 1, 1), plan.build(), 1);
        for (int kill = 1; kill <= 80; kill++) {
            night.at(2.0 * kill, s -> s.faults.kill(s.worker(0), 1, true));
        }
        assertThat(night.run().seconds()).isBetween(160.0, 200.0);
        assertThat(night.timeline()).hasSizeGreaterThan(48);
    }

    @Test
    void withoutADeadlineLossesThatNeverEndFailTheRunAfterAnHour() {
        var plan = new PlanBuilder();
        plan.stage(1, 1e5, plan.hash(plan.stage(1, 1), 1, 1_000));
        var night = new Scenario(ClusterModel.of(3, 1, 1), plan.build(), 1);
        for (int kill = 1; kill < 1_000; kill++) {
            int machine = new SplittableRandom(kill).nextInt(3);
            night.at(5.0 * kill, s -> s.faults.kill(s.worker(machine), 1, true));
        }
        assertThat(night.runFor(4_900).run.failures).singleElement().asString().contains("Gave up on task");
        assertThat(night.simulation.events.seconds()).isGreaterThan(3_600);
    }
}
