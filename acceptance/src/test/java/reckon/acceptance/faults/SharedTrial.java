package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import reckon.testing.Tool;
import tools.jackson.databind.JsonNode;

/** Tests that share a cluster. Each asserts its own outcome; the promises are checked over all of them at the end. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedTrial {
    Trial trial;
    Cluster cluster;
    Faults faults;

    @BeforeAll
    void start() throws IOException {
        trial = new Trial(getClass().getSimpleName(), setup());
        cluster = trial.cluster;
        faults = trial.faults;
        trial.start();
    }

    /** Two of the four workers share a machine. */
    Setup setup() {
        return new Setup(List.of(1, 1, 2, 3), "auto", false, Setup.Store.FOLDER, 0);
    }

    @AfterEach
    void calm() {
        faults.calm();
    }

    @AfterAll
    void noPromiseWasBroken() throws IOException {
        // JUnit also ends a class whose start was skipped.
        if (trial == null) {
            return;
        }
        try (Trial ending = trial) {
            ending.check();
        }
    }

    static void assumeCuts() {
        Tool.CUTS.require();
    }

    void assertRepeatsWorkOfDestroyedWorker(Job job, double progress) {
        var _ = assertRepeatsWorkOfLostWorker(job, progress, victim -> faults.wipe(List.of(victim)));
    }

    /** Strikes a paused, busy worker, which stays away until the run is published. */
    JsonNode assertRepeatsWorkOfLostWorker(Job job, double progress, Consumer<Node> strike) {
        Caught run = Caught.atProgress(trial, job, progress);
        strike.accept(run.busy());
        JsonNode published = run.publishedWithout(List.of(run.busy()));
        assertWorkWasRepeated(published);
        return published;
    }

    /** Lets the workers run for a fifth of the time until the run has ended. */
    void slowDown(Caught run, List<Node> slow) {
        run.goOnWithout(slow);
        Wait.until("the run has ended", () -> {
            Wait.millis(200);
            faults.revive(slow);
            Wait.millis(50);
            faults.pause(slow);
            return run.submission().isDone();
        });
    }

    static void assertWorkWasRepeated(JsonNode run) {
        assertThat(run.path("attempts").asInt()).isGreaterThan(run.path("tasks").asInt());
    }
}
