package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import reckon.acceptance.known.ExpectedToFail;

/** A read that never returns, as from a mount that was replaced while it hung. */
class HungReadTest {
    @Test
    void aLaterReadOfTheRunDoesNotWaitForIt() throws InterruptedException {
        SharedReads reads = new SharedReads(4);
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        CompletableFuture<Boolean> mount = new CompletableFuture<>();
        Thread.startVirtualThread(() -> reads.perform("run", () -> {
            begun.complete(true);
            mount.join();
        }));
        begun.join();
        Thread later = Thread.startVirtualThread(() -> reads.perform("run", () -> {}));
        boolean ended = later.join(Duration.ofMillis(500));
        mount.complete(true);
        later.join();
        ExpectedToFail.because(
                "reads of one run go one at a time", () -> assertThat(ended).isTrue());
    }
}
