package reckon.coordinator.checks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reckon.input.pin.PublishedFile;
import reckon.plan.TaskReport.OutputFile;
import reckon.protocol.WorkerInfo;

class WorkerReadsTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWorkerThatTheLeaderHasLostIsNotWaitedFor() {
        AtomicBoolean isUp = new AtomicBoolean(true);
        var reads =
                new WorkerReads(() -> List.of(new WorkerInfo("w", "m", "m:1", 1, 1, 0, 0, "")), isUp::get, (_, _) -> {
                    isUp.set(false);
                    return new CompletableFuture<>();
                });
        var file = new PublishedFile("night", "t/a.parquet", new OutputFile("t", "t/a.parquet", 1, 100));

        assertThatThrownBy(() -> reads.summed(List.of(file), () -> {})).hasMessageContaining("No worker");
    }
}
