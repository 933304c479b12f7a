package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Each input file is on two of three machines. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("OwnDisksTest")
class OwnDisksTest extends SharedTrial {
    @Override
    Setup setup() {
        return new Setup(List.of(1, 2, 3), "auto", true, Setup.Store.FOLDER, 0);
    }

    @Test
    void aMachineThatIsPausedAtAdmissionLosesNoFile() {
        faults.pause(List.of(cluster.workers.getFirst()));
        Clients.Submission run = trial.submit(Job.of("paused", Pipeline.RECEIPTS));
        assertThat(run.published().path("input_files").asInt()).isEqualTo(Input.ORDER_FILES);
    }

    @Test
    void filesWithoutALiveCopyHoldTheNightBack() {
        assumeCuts();
        faults.kill(cluster.workers.subList(0, 2));
        Clients.Submission run = trial.submit(Job.of("short", Pipeline.RECEIPTS));
        Wait.until(
                "the submission waits for them",
                () -> cluster.status()
                        .path("runs")
                        .valueStream()
                        .anyMatch(listed -> listed.path("waiting_for")
                                .asString("")
                                .contains("expected " + Input.ORDER_FILES + " input files")));
        assertThat(run.state()).isIn("", "queued");
        assertThat(cluster.status().path("refusals")).isEmpty();
        faults.calm();
        assertThat(run.published().path("input_files").asInt()).isEqualTo(Input.ORDER_FILES);
    }

    @Test
    void theFilesOfAMachineThatDiesMidRunAreReadElsewhere() {
        assertRepeatsWorkOfDestroyedWorker(Job.of("dies", Pipeline.BILLING).planned("auto", "stream"), 0.1);
    }
}
