package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.faults.RefusedWritesTest.through;
import static reckon.acceptance.faults.RefusedWritesTest.warehouse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.known.ExpectedToFail;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;

/**
 * A paused machine of a store should cost no more than the store's own outage. After that, MinIO serves listings and
 * other names, but keeps a few objects locked until the machine wakes. In {@link FaultSchedulesTest} chance picks them.
 * Here a gateway holds the reads of chosen ones, and the store has no outage at all.
 */
@Execution(ExecutionMode.CONCURRENT)
class PausedStoreTest {
    /** Twice the time-out of a request, and many times what a night takes. */
    private static final int PAUSE_SECONDS = 20;

    private volatile String lockedReads = "";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aNewLeaderGetsPastALockedManifest() throws IOException {
        try (FaultyProxy door = door();
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", List.of(), through(door));
            cluster.bill("sunday", "INV");
            lock("/sunday/_run\\.json");
            assertThat(cluster.bill("monday", "INV"))
                    .as("under the leader that wrote it")
                    .isEqualTo(3);

            cluster.coordinator.kill();
            door.faults.set(0);
            cluster.coordinator.start();
            assertThat(billDuringThePause(cluster, door, "a new leader reads every manifest first"))
                    .isEqualTo(5);
        }
    }

    @Test
    void aRunGetsPastLockedClaims() throws IOException {
        try (FaultyProxy door = door();
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", List.of(), through(door));
            cluster.bill("monday", "INV");
            lock("/claims/[^? ]*\\.parquet");
            assertThat(billDuringThePause(cluster, door, "only the store has the claims of earlier nights"))
                    .isEqualTo(3);
        }
    }

    @Test
    void aRunGetsPastUploadsThatHang() throws IOException {
        try (FaultyProxy door = door();
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", List.of(), through(door));
            cluster.bill("monday", "INV");
            lockedReads = "PUT [^? ]*\\.parquet[? ].*";

            assertThat(billDuringThePause(cluster, door, "every name lies in the paused machine's erasure set"))
                    .isEqualTo(3);
        }
    }

    /** Returns the first number. */
    private long billDuringThePause(Outpost cluster, FaultyProxy door, String bug) {
        CompletableFuture<Long> night = CompletableFuture.supplyAsync(
                () -> Uncheck.get(() -> cluster.bill("tuesday", "INV")), Thread::startVirtualThread);
        Wait.until("a locked object is read", () -> door.faults.get() > 0 || night.isDone());
        var _ = night.copy()
                .completeOnTimeout(0L, PAUSE_SECONDS, TimeUnit.SECONDS)
                .join();
        boolean wasPublished = night.isDone();
        lockedReads = "";
        door.release();
        long first = Wait.resultOf(night);
        ExpectedToFail.because(bug, () -> assertThat(wasPublished).isTrue());
        return first;
    }

    private void lock(String endOfName) {
        lockedReads = "(GET|HEAD) [^? ]*" + endOfName + "[? ].*";
    }

    private FaultyProxy door() throws IOException {
        return new FaultyProxy(
                "127.0.0.1",
                LocalS3.shared().endpoint(),
                (_, line) -> line.matches(lockedReads) ? Fault.HOLD : Fault.NONE);
    }
}
