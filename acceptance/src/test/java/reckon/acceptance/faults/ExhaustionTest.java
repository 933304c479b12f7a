package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that have nowhere to go fail loudly and in time, and their keys run again. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("ExhaustionTest")
class ExhaustionTest {
    /** The least that a worker accepts, so that the naive plan's blocks go to disk. */
    private static final String LITTLE_MEMORY = "290m";

    @ParameterizedTest
    @ValueSource(strings = {"keep", "durable"})
    void fullDisksFailTheRunByNameUntilOneHasRoom(String edges) throws IOException {
        try (Trial trial = new Trial("full-disks-" + edges)) {
            Stream.of(1, 2)
                    .forEach(machine -> trial.cluster.addWorker(machine, LITTLE_MEMORY, "--scratch-limit", "1m"));
            trial.start();
            Job job = Job.of("night", Pipeline.BILLING).planned("naive", edges);
            assertThat(trial.submit(job).failure()).containsIgnoringCase("disk").containsIgnoringCase("full");

            trial.start(3, 4);
            var _ = trial.submit(job).published();
            trial.check();
        }
    }

    @Test
    void whenAllWorkersDieTheRunWaitsUntilItsDeadline() throws IOException {
        try (Trial trial = new Trial("no-workers")) {
            trial.start(1, 2);
            Job job = Job.of("night", Pipeline.BILLING);
            long dueAt = trial.history.now() + FailureCheck.micros(45);
            Instant deadline = Instant.ofEpochMilli(System.currentTimeMillis() + 45_001);
            trial.history.add(new Event.Due(dueAt, job.key(), deadline));
            Clients.Submission run;
            try (Trap trap = new Trap(trial.cluster.workers, Trap.Place.BEFORE_THE_REPORT)) {

                run = trial.clients.submit(job, trial.input, trial.cluster.coordinators, deadline);
                var _ = Caught.hold(trial, trap, job.key(), (_, _) -> true, run::isDone);
            }
            trial.faults.kill(trial.cluster.workers);
            assertThat(run.failure()).endsWith("passed while the run waited for workers");
            assertThat(Instant.now()).isBetween(deadline, deadline.plusSeconds(30));

            trial.faults.calm();
            var _ = trial.submit(job).published();
            trial.check();
        }
    }
}
