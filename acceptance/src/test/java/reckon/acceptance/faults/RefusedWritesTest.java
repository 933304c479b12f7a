package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;

/** The warehouse turns some requests of one node away, and answers its others. */
@Execution(ExecutionMode.CONCURRENT)
class RefusedWritesTest {
    /** The leader reads no data file: it lists their versions for a repeat, and plans a reader from the manifest. */
    private static final String VERSIONS = "GET .*start-after=[^& ]*\\.parque.*";

    private static final String MANIFEST = "GET [^?]*/monday/_run\\.json.*";

    /** Its series could have any name, so every other run that numbers waits for it. */
    private static final String ENDLESS =
            "CREATE TABLE t AS SELECT next_number(max(hash(range))::VARCHAR, 1) AS no FROM range(1000000000000000);";

    private final AtomicReference<Fault> onWrite = new AtomicReference<>(Fault.NONE);
    private final AtomicBoolean deniesOneRecord = new AtomicBoolean();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    /** A leader hands over once it has such a problem. This one has nobody to hand over to. */
    @ParameterizedTest
    @CsvSource({"DENY, the warehouse fails", "HOLD, does not answer"})
    void leaderNamesTheProblemAndItsRunWaits(Fault fault, String problem) throws IOException {
        try (FaultyProxy door = door();
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", LocalS3.shared().wrapper(), Map.of());
            cluster.bill("monday", "INV");
            onWrite.set(fault);
            cluster.submit("tuesday", "INV");
            cluster.awaitStatus("the problem is named", status -> {
                assertThat(status.path("runs").toString()).doesNotContain("\"failed\"");
                return status.path("warehouse").path("problem").asString("").contains(problem);
            });
            onWrite.set(Fault.NONE);
            door.release();
            assertThat(Outpost.firstOf(cluster.awaitEnd("tuesday"), "INV")).isEqualTo(3);

            // The permission is back by the time that the leader tries whether it may write.
            deniesOneRecord.set(true);
            assertThat(cluster.bill("wednesday", "INV")).isEqualTo(5);
            assertThat(deniesOneRecord).isFalse();
        }
    }

    @Test
    void workerIsKeptOutAndAnotherWritesItsTable() throws IOException {
        try (FaultyProxy door = door();
                Outpost cluster =
                        new Outpost(folder, warehouse(), LocalS3.shared().wrapper(), Map.of())) {
            cluster.startWorker("denied", List.of(), through(door));
            cluster.bill("monday", "INV");
            onWrite.set(Fault.DENY);
            cluster.submit("tuesday", "INV");
            cluster.startWorker("good", LocalS3.shared().wrapper(), Map.of());
            assertThat(Outpost.firstOf(cluster.awaitEnd("tuesday"), "INV")).isEqualTo(3);
            cluster.awaitWorker(
                    "denied", worker -> worker.path("waiting_for").asString("").contains("cannot use the warehouse"));
        }
    }

    @Test
    void aNightIsAdoptedOnAStoreThatForbidsDeletion() throws IOException {
        AtomicBoolean forbids = new AtomicBoolean();
        AtomicBoolean hasDenied = new AtomicBoolean();
        try (FaultyProxy door = new FaultyProxy("127.0.0.1", LocalS3.shared().endpoint(), (_, line) -> {
                    boolean denies = forbids.get() && line.matches("DELETE .*|POST \\S*\\?delete.*");
                    hasDenied.compareAndSet(false, denies);
                    return denies ? Fault.DENY : Fault.NONE;
                });
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", List.of(), through(door));
            cluster.submit("old", "CREATE TABLE bills AS SELECT 'again-a' AS item FROM range(40)", Map.of());
            cluster.awaitEnd("old");
            forbids.set(true);
            Object pipeline = Map.of("sql", Outpost.BILL, "input", "");
            cluster.client()
                    .post(
                            "/v1/indexes/adopt",
                            Map.of(
                                    "pipeline",
                                    pipeline,
                                    "runs",
                                    List.of("old"),
                                    "from",
                                    "SELECT DISTINCT item FROM bills"));

            Wait.until("a deletion is denied", hasDenied::get);
            assertThat(cluster.bill("monday", "INV")).isEqualTo(1);
            cluster.submit("again", "INV");
            assertThat(cluster.awaitEnd("again").path("error").asString()).contains("(again-a) by 'old'");
        }
    }

    @Test
    void aRefusalThatPassesFailsNoRun() throws IOException {
        AtomicReference<String> next = new AtomicReference<>("");
        AtomicBoolean deniesVersions = new AtomicBoolean();
        try (FaultyProxy door = new FaultyProxy(
                        "127.0.0.1",
                        LocalS3.shared().endpoint(),
                        (_, line) -> line.matches(next.getAndUpdate(pattern -> line.matches(pattern) ? "" : pattern))
                                        || (deniesVersions.get() && line.matches(VERSIONS))
                                ? Fault.DENY
                                : Fault.NONE);
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", LocalS3.shared().wrapper(), Map.of());
            next.set("GET .*start-after.*");
            assertThat(cluster.bill("monday", "INV")).isEqualTo(1);
            assertThat(next).hasValue("");

            // A background check lists the versions too, and a slow read is sent twice. Either would use up one denial.
            Wait.until("a single denial meets the repeat", () -> {
                next.set(VERSIONS);
                Optional<Throwable> answer = Optional.ofNullable(catchThrowable(() -> cluster.submit("monday", "INV")));
                assertThat(next).hasValue("");
                answer.ifPresent(failure -> assertThat(failure).hasMessageContaining("has a run, which is published"));
                return answer.isPresent();
            });
            deniesVersions.set(true);
            assertThatThrownBy(() -> cluster.submit("monday", "INV"))
                    .hasMessageContaining("has a run, which is published");
            deniesVersions.set(false);

            forgetManifests(cluster);
            cluster.submit("endless", ENDLESS, Map.of());
            cluster.submit("tuesday", "INV");
            cluster.submit("sum", "CREATE TABLE n AS SELECT count(*) FROM 'published/*/bills/*.parquet'", Map.of());
            next.set(MANIFEST);
            cluster.client().post("/v1/runs/endless/cancel", Map.of());
            assertThat(cluster.awaitEnd("sum").path("state").asString()).isEqualTo("published");
            assertThat(next).hasValue("");
        }
    }

    @Test
    void leaderThatMayNotRetireARunNamesTheProblemAndHoldsASubmission() throws IOException {
        try (FaultyProxy door = door();
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", LocalS3.shared().wrapper(), Map.of());
            cluster.bill("monday", "INV");
            onWrite.set(Fault.DENY);
            var retired = Wait.inBackground(() -> cluster.client().post("/v1/runs/monday/retire", Map.of()));
            cluster.awaitRun("monday", "waiting_for", "the warehouse fails");
            var submitted = Wait.inBackground(() -> Uncheck.get(() -> cluster.submit("tuesday", "INV")));
            cluster.awaitStatus(
                    "the submission has come", status -> status.toString().contains("tuesday"));
            int tries = door.faults.get();
            Wait.until("writes were tried again and again", () -> door.faults.get() > tries + 8);
            assertThat(submitted).isNotDone();
            onWrite.set(Fault.NONE);
            Wait.resultOf(retired);
            Wait.resultOf(submitted);
            assertThat(Outpost.firstOf(cluster.awaitEnd("tuesday"), "INV")).isEqualTo(3);
        }
    }

    @Test
    void repeatThatCannotReadItsRunsFilesIsNoFailure() throws IOException {
        AtomicBoolean throttles = new AtomicBoolean();
        try (FaultyProxy door = new FaultyProxy(
                        "127.0.0.1",
                        LocalS3.shared().endpoint(),
                        (_, line) -> throttles.get() && line.matches(VERSIONS) ? Fault.THROTTLE : Fault.NONE);
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", LocalS3.shared().wrapper(), Map.of());
            cluster.bill("monday", "INV");
            throttles.set(true);
            assertThatThrownBy(() -> cluster.submit("monday", "INV"))
                    .hasMessageContaining("has a run, which is published");
            assertThat(cluster.status().path("refusals")).isEmpty();
        }
    }

    @Test
    void leaderThatMayNotReadHoldsASubmission() throws IOException {
        AtomicBoolean denies = new AtomicBoolean();
        try (FaultyProxy door = new FaultyProxy(
                        "127.0.0.1", LocalS3.shared().endpoint(), (_, _) -> denies.get() ? Fault.DENY : Fault.NONE);
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", LocalS3.shared().wrapper(), Map.of());
            cluster.bill("monday", "INV");
            denies.set(true);
            var submitted = Wait.inBackground(() -> Uncheck.get(() -> cluster.submit("tuesday", "INV")));
            cluster.awaitRun("tuesday", "state", "queued");
            int tries = door.faults.get();
            Wait.until("reads were tried again and again", () -> door.faults.get() > tries + 30);
            assertThat(submitted).isNotDone();
            denies.set(false);
            Wait.resultOf(submitted);
            assertThat(Outpost.firstOf(cluster.awaitEnd("tuesday"), "INV")).isEqualTo(3);
        }
    }

    @Test
    void storeThatThrottlesBeyondAllRetriesHoldsASubmission() throws IOException {
        AtomicBoolean throttles = new AtomicBoolean();
        try (FaultyProxy door = new FaultyProxy(
                        "127.0.0.1",
                        LocalS3.shared().endpoint(),
                        (_, line) -> throttles.get() && line.matches(MANIFEST) ? Fault.THROTTLE : Fault.NONE);
                Outpost cluster = new Outpost(folder, warehouse(), List.of(), through(door))) {
            cluster.startWorker("w0", LocalS3.shared().wrapper(), Map.of());
            cluster.bill("monday", "INV");
            forgetManifests(cluster);
            throttles.set(true);
            var submitted = Wait.inBackground(() -> cluster.submit(
                    "sum", "CREATE TABLE n AS SELECT sum(no) FROM 'published/*/bills/*.parquet'", Map.of()));
            cluster.awaitRun("sum", "waiting_for", "another try");
            throttles.set(false);
            Wait.resultOf(submitted);
            assertThat(cluster.awaitEnd("sum").path("state").asString()).isEqualTo("published");
            assertThat(cluster.status().path("refusals")).isEmpty();
        }
    }

    /** A leader remembers those that it wrote. */
    private static void forgetManifests(Outpost cluster) throws IOException {
        cluster.coordinator.kill();
        cluster.coordinator.start();
        cluster.bill("after-the-restart", "INV");
    }

    private FaultyProxy door() throws IOException {
        return new FaultyProxy(
                "127.0.0.1",
                LocalS3.shared().endpoint(),
                (_, line) -> !line.startsWith("PUT")
                        ? Fault.NONE
                        : line.contains("/input-") && deniesOneRecord.getAndSet(false) ? Fault.DENY : onWrite.get());
    }

    static String warehouse() throws IOException {
        return LocalS3.shared().newBucket().resolve("warehouse").toString();
    }

    static Map<String, String> through(FaultyProxy door) throws IOException {
        Map<String, String> environment = LocalS3.shared().wrapper().stream()
                .skip(1)
                .map(setting -> setting.split("=", 2))
                .collect(Collectors.toMap(setting -> setting[0], setting -> setting[1]));
        environment.put(Bucket.ENDPOINTS, door.endpoint().toString());
        return environment;
    }
}
