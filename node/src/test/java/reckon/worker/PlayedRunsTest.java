package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.task.MemorySplit;

/** A worker only logs a failure of its warm-up, so nothing else would notice one. */
class PlayedRunsTest {
    private static final MemorySplit MEMORY = MemorySplit.of(300 << 20, 1);

    @Test
    void everyVariantFinishesInAWorkersOwnFolderAndLeavesNothing(@TempDir Path folder) throws IOException {
        Path lock = Files.createFile(folder.resolve("worker.lock"));
        try (PlayedRuns runs = new PlayedRuns(folder.resolve("scratch"), MEMORY)) {
            for (int round = 0; round < 3; round++) {
                assertThat(runs.play(round, () -> false)).isTrue();
            }
        }
        assertThat(folder.toFile().listFiles()).containsExactly(lock.toFile());
    }

    @Test
    void aRoundEndsWhenItIsStopped(@TempDir Path folder) {
        AtomicInteger looks = new AtomicInteger();
        try (PlayedRuns runs = new PlayedRuns(folder, MEMORY)) {
            assertThat(runs.play(0, () -> looks.incrementAndGet() > 1)).isFalse();
        }
    }
}
