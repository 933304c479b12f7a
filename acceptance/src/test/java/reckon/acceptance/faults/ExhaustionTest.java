package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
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
    void whenAllWorkersDieTheRunFailsInBoundedTime() throws IOException {
        try (Trial trial = new Trial("no-workers")) {
            trial.start(1, 2);
            Caught run = Caught.atProgress(trial, Job.of("night", Pipeline.BILLING), 0.3);
            trial.faults.kill(trial.cluster.workers);
            long killedAt = System.nanoTime();
            assertThat(run.submission().failure()).containsIgnoringCase("worker");
            assertThat(Duration.ofNanos(System.nanoTime() - killedAt)).isLessThan(Duration.ofSeconds(90));

            trial.faults.calm();
            var _ = trial.submit(run.job()).published();
            trial.check();
        }
    }
}
