package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Installation;
import reckon.plan.Lists;
import reckon.testing.Tool;

/** The step "close" of deploy/night.sh, on one host with the store, a coordinator and the client, and one with a worker. */
class BenchmarkCloseTest {
    private static final int CLIENT = 0;
    private static final int WORKER = 1;
    private static final Map<String, String> IMPATIENT = Map.of("NIGHT_PATIENCE", "3");

    @TempDir
    Path folder;

    private final Map<String, String> settings = new HashMap<>();

    private record Ends(Reckon.Result client, Reckon.Result worker) {}

    @BeforeEach
    void startTheCluster() throws IOException {
        settings.put("MINIO", Tool.MINIO.require().toString());
        settings.putAll(Map.of("NIGHT_EVENTS", "20000", "NIGHT_MEMORY", "600m", "HOME", folder.toString()));
        Files.writeString(folder.resolve("hosts"), "127.251.174.1 store coordinator client\n127.251.174.2 worker\n");
        Path secrets = folder.resolve("secrets");
        Reckon.call("credentials", "--dir", secrets).expect(0);
        List.of(CLIENT, WORKER)
                .forEach(host ->
                        step(host, Map.of(), "secrets", secrets.toString()).expect(0));
        for (String step : List.of("generate", "init", "start")) {
            Ends ends = onBoth(Map.of(), step);
            ends.client.expect(0);
            ends.worker.expect(0);
        }
        step(CLIENT, Map.of(), "ready").expect(0);
    }

    @AfterEach
    void stopIt() {
        if (Files.exists(folder.resolve("hosts"))) {
            List.of(WORKER, CLIENT).forEach(host -> step(host, Map.of(), "stop").expect(0));
        }
    }

    @Test
    void aCloseThatFailsSaysWhyAndLeavesWorkersRunning() throws IOException {
        long first = worker();
        Ends late = onBoth(Map.of("NIGHT_START", "1"), "close", "night");
        assertThat(late.client.expect(2).err()).contains("too late to start");
        long second = worker();
        assertThat(second).isNotEqualTo(first);

        // The marks of that try are still in the store.
        Ends closed = onBoth(Map.of(), "close", "night");
        closed.worker.expect(0);
        assertThat(closed.client.expect(0).out()).contains("The client had its answer", "night: published");
        long third = worker();
        assertThat(third).isNotEqualTo(second);

        Ends repeated = onBoth(IMPATIENT, "close", "night");
        assertThat(repeated.client.expect(2).err()).contains("has had its run");
        assertThat(repeated.worker.expect(2).err()).contains("left alone");

        step(CLIENT, Map.of(), "stop", "coordinator").expect(0);
        Ends leaderless = onBoth(IMPATIENT, "close", "next");
        assertThat(leaderless.client.expect(2).err()).contains("no coordinator answers");
        assertThat(leaderless.worker.expect(2).err()).contains("left alone");
        assertThat(worker()).isEqualTo(third);
    }

    /** The id of its process, which must be running. */
    private long worker() throws IOException {
        long id = Long.parseLong(
                Files.readString(folder.resolve("night-1/pids/worker-0")).strip());
        assertThat(ProcessHandle.of(id)).as("the worker's process").isPresent();
        return id;
    }

    private Ends onBoth(Map<String, String> more, String... step) {
        var worker = CompletableFuture.supplyAsync(() -> step(WORKER, more, step), Thread::startVirtualThread);
        return new Ends(step(CLIENT, more, step), worker.join());
    }

    private Reckon.Result step(int host, Map<String, String> more, String... step) {
        List<String> script = List.of(
                Installation.home().resolve("deploy/night.sh").toString(),
                folder.resolve("hosts").toString(),
                Integer.toString(host));
        ProcessBuilder call = Installation.reckon(List.of(), List.of()).command(Lists.join(script, List.of(step)));
        call.environment().putAll(settings);
        call.environment().putAll(more);
        call.environment()
                .putAll(Map.of(
                        "RECKON_CREDENTIALS", folder.resolve("own-" + host).toString(),
                        "NIGHT_DIR", folder.resolve("night-" + host).toString(),
                        "NIGHT_INPUT", folder.resolve("input").toString()));
        return Reckon.call(call);
    }
}
