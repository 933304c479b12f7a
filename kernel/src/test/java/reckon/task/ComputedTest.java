package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reckon.input.Parallel;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.warehouse.Staging;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ComputedTest {
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore mayEnd = new Semaphore(0);
    private final AtomicInteger closed = new AtomicInteger();

    /** Its upload ends when the test lets it, and fails if it has no rows. */
    private final class HeldFile implements Staging.File {
        @Override
        public Path path() {
            return Path.of("held");
        }

        @Override
        public TaskReport.OutputFile finish(long rows, BooleanSupplier mayRepeat) {
            begun.release();
            mayEnd.acquireUninterruptibly();
            if (rows == 0) {
                throw new ReckonException(ReckonException.Kind.TRANSIENT, "refused");
            }
            return new TaskReport.OutputFile("t", "held", rows, 1, null, 0, null, null, null, List.of());
        }

        @Override
        public void close() {
            closed.incrementAndGet();
        }
    }

    private Computed filesOf(Long... rows) {
        return new Computed(
                new TaskReport(0, List.of(), List.of(), List.of(), List.of(), 0),
                Stream.of(rows)
                        .map(count -> new Computed.Written(new HeldFile(), count, 0, List.of()))
                        .toList());
    }

    @Test
    void aTasksFilesGoSideBySideAsFarAsTheWorkerHasStreamsFree() {
        Semaphore streams = new Semaphore(2, true);
        CompletableFuture<TaskReport> stored =
                Parallel.start("store", () -> filesOf(1L, 2L, 3L).store(() -> false, streams));
        begun.acquireUninterruptibly(2);
        while (!streams.hasQueuedThreads()) {
            Thread.yield();
        }
        assertThat(begun.availablePermits()).isZero();
        mayEnd.release(3);
        assertThat(stored.join().files())
                .extracting(TaskReport.OutputFile::rows)
                .containsExactly(1L, 2L, 3L);
        assertThat(streams.availablePermits()).isEqualTo(2);
    }

    @Test
    void aFailedUploadFreesAllStreamsAndFiles() {
        Semaphore streams = new Semaphore(2, true);
        mayEnd.release(3);
        assertThatThrownBy(() -> filesOf(1L, 0L, 3L).store(() -> false, streams))
                .hasMessage("refused");
        assertThat(streams.availablePermits()).isEqualTo(2);
        assertThat(closed).hasValue(3);
    }
}
