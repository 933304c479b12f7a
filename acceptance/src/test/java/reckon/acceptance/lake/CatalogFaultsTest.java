package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.Reckon;
import reckon.input.Parallel;
import reckon.local.NodeProcess;
import reckon.plan.Json;
import reckon.plan.Lists;
import tools.jackson.databind.JsonNode;

/**
 * A reader polls each coordinator while nights are published, replaced and retired, and leaders are killed, frozen and
 * wiped. Whatever one sees must be the nights after one of those steps, and no earlier than anything known before it asked.
 */
@Execution(ExecutionMode.CONCURRENT)
class CatalogFaultsTest {
    private final HttpClient http =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    /** The rows of each key after each step, that under way included. */
    private final List<Map<String, Long>> steps = new CopyOnWriteArrayList<>(List.of(Map.of()));

    private final NavigableMap<Long, Integer> stepsBySnapshot = new ConcurrentSkipListMap<>();
    private final AtomicInteger knownStep = new AtomicInteger();
    private final AtomicLong knownSnapshot = new AtomicLong();
    private List<CompletableFuture<Integer>> readers = List.of();
    /** The pinned namespaces that hold a run which is being retired. */
    private final List<String> expiring = new CopyOnWriteArrayList<>();

    private volatile boolean isOver;
    private Lakehouse house;

    @Test
    void readersSeeWholeNightsAndNeverAnOlderSnapshot(@TempDir Path folder) throws IOException {
        try (Lakehouse started = Lakehouse.inFolder(folder, Map.of())) {
            house = started;
            house.call("namespace", "create", "billing", "night-*").expect(0);
            publish("night-0", null);
            readers = Lists.map(
                    house.cluster().layout().coordinators(), address -> Parallel.start("reader", () -> poll(address)));
            await(() -> stepsBySnapshot.containsValue(1));
            int night = 0;
            for (String signal : List.of("KILL", "STOP", "KILL")) {
                String leader = house.leader();
                int step = steps.size();
                String key = "night-" + ++night;
                CompletableFuture<?> fault = Parallel.start("fault", () -> {
                    await(() ->
                            folder.resolve("warehouse").resolve(key).toFile().exists());
                    return send(signal, leader);
                });
                publish(key, null);
                fault.join();
                publish("fix-" + night, key);
                await(() -> stepsBySnapshot.containsValue(step + 1));
                if (signal.equals("STOP")) {
                    send("CONT", leader);
                }
                house.start();
            }
            stepsBySnapshot.forEach((snapshot, step) -> {
                if (steps.get(step).containsKey("fix-1")) {
                    expiring.add("billing@" + snapshot);
                }
            });
            step(Map.of(), "fix-1", () -> retire("fix-1"));
            await(() -> stepsBySnapshot.containsValue(steps.size() - 1));
            assertThatExactlyTheRetiredRunsPinsHaveExpired();

            long last = knownSnapshot.get();
            loseTheLedger();
            assertThat(house.call("namespace", "list").json().findPath("pinned").asString())
                    .isEqualTo("billing@" + last);
            assertThatExactlyTheRetiredRunsPinsHaveExpired();
            publish("night-9", null);
            await(() -> stepsBySnapshot.containsValue(steps.size() - 1));
        } finally {
            isOver = true;
        }
        assertThat(Lists.map(readers, CompletableFuture::join)).allMatch(answers -> answers > 20);
        assertThat(List.copyOf(stepsBySnapshot.values())).isSorted().doesNotHaveDuplicates();
    }

    /** The step counts as known as soon as a file is gone, which is before the command returns. */
    private void retire(String key) {
        List<Path> files = house.filesOf(List.of(key)).values().stream()
                .flatMap(table -> table.keySet().stream())
                .map(Path::of)
                .toList();
        CompletableFuture<?> command =
                Parallel.start("retire", () -> house.call("retire", key).expect(0));
        await(() -> command.isCompletedExceptionally() || files.stream().anyMatch(Files::notExists));
        knownStep.set(steps.size() - 1);
        command.join();
    }

    private void assertThatExactlyTheRetiredRunsPinsHaveExpired() {
        assertThat(expiring).isNotEmpty();
        for (String address : house.cluster().layout().coordinators()) {
            for (long snapshot : stepsBySnapshot.keySet()) {
                String pin = "billing@" + snapshot;
                await(() -> ask(address, pin, "journal")
                        .map(answer -> assertThat(answer.statusCode())
                                .as("the pin of step %d", stepsBySnapshot.get(snapshot))
                                .isEqualTo(expiring.contains(pin) ? 404 : 200))
                        .isPresent());
            }
        }
    }

    private void loseTheLedger() throws IOException {
        house.cluster().stop();
        for (NodeProcess coordinator : house.cluster().coordinators()) {
            FileUtils.deleteDirectory(coordinator.folder().toFile());
        }
        house.cluster().startMissing(List.of());
        house.call("coordinator", "recover").expect(0);
    }

    private static Reckon.Result send(String signal, String pid) {
        return Reckon.call(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid))
                .expect(0);
    }

    private void publish(String key, String replaced) {
        long rows = 100 + steps.size();
        String sql = "CREATE TABLE invoices AS FROM range(%d); CREATE TABLE journal AS FROM invoices".formatted(rows);
        Object[] options = replaced == null ? new Object[0] : new Object[] {"--replaces", replaced};
        step(Map.of(key, rows), String.valueOf(replaced), () -> house.publish(key, sql, options));
    }

    private void step(Map<String, Long> added, String removed, Runnable command) {
        Map<String, Long> next = new TreeMap<>(steps.getLast());
        next.remove(removed);
        next.putAll(added);
        steps.add(next);
        command.run();
        knownStep.set(steps.size() - 1);
    }

    /** Returns how often it got both tables. */
    private int poll(String address) {
        int answers = 0;
        while (!isOver) {
            int earliestStep = knownStep.get();
            long earliestSnapshot = knownSnapshot.get();
            Optional<Long> seen = look(address, "billing", "invoices");
            Optional<Long> pinned = seen.flatMap(snapshot -> {
                assertThat(snapshot).isGreaterThanOrEqualTo(earliestSnapshot);
                assertThat(stepsBySnapshot.get(snapshot)).isGreaterThanOrEqualTo(earliestStep);
                knownSnapshot.accumulateAndGet(snapshot, Math::max);
                // The latest snapshot alone would seldom show that a pin is ignored.
                var _ = lookAtPin(address, stepsBySnapshot.firstKey());
                return lookAtPin(address, snapshot);
            });
            answers += pinned.isPresent() ? 1 : 0;
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        return answers;
    }

    private Optional<Long> lookAtPin(String address, long snapshot) {
        Optional<Long> seen = look(address, "billing@" + snapshot, "journal");
        seen.ifPresent(id -> assertThat(id).as("the pinned snapshot").isEqualTo(snapshot));
        return seen;
    }

    /** Empty if the coordinator is down or knows no leader. */
    private Optional<HttpResponse<String>> ask(String address, String namespace, String table) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://%s/iceberg/v1/namespaces/%s/tables/%s".formatted(address, namespace, table)))
                .header(
                        "Authorization",
                        "Bearer " + house.cluster().credentials().token())
                .build();
        HttpResponse<String> response = http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .exceptionally(_ -> null)
                .join();
        return Optional.ofNullable(response).filter(answer -> answer.statusCode() != 503);
    }

    /** The table's snapshot, after noting which step it shows. Empty without an answer. */
    private Optional<Long> look(String address, String namespace, String table) {
        HttpResponse<String> response = ask(address, namespace, table).orElse(null);
        if (response == null || (response.statusCode() == 404 && expiring.contains(namespace))) {
            return Optional.empty();
        }
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        JsonNode metadata = Json.TEXT.readTree(response.body()).path("metadata");
        JsonNode current =
                metadata.path("snapshots").path(metadata.path("snapshots").size() - 1);
        assertThat(current.path("snapshot-id")).isEqualTo(metadata.path("current-snapshot-id"));
        Map<String, Long> rows = new TreeMap<>();
        for (GenericRecord manifest : recordsOf(current.path("manifest-list").asString())) {
            for (GenericRecord entry : recordsOf(manifest.get("manifest_path").toString())) {
                GenericRecord file = (GenericRecord) entry.get("data_file");
                rows.merge(
                        ((GenericRecord) file.get("partition")).get(0).toString(),
                        (Long) file.get("record_count"),
                        Long::sum);
            }
        }
        assertThat(rows).isIn(steps);
        long id = current.path("snapshot-id").asLong();
        assertThat(stepsBySnapshot.computeIfAbsent(id, _ -> steps.indexOf(rows)))
                .isEqualTo(steps.indexOf(rows));
        return Optional.of(id);
    }

    private static List<GenericRecord> recordsOf(String uri) {
        try (var reader =
                new DataFileReader<GenericRecord>(Path.of(URI.create(uri)).toFile(), new GenericDatumReader<>())) {
            List<GenericRecord> records = new ArrayList<>();
            reader.forEach(records::add);
            return records;
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** It ends at once if a reader has found something wrong. */
    private void await(BooleanSupplier condition) {
        long giveUp = System.nanoTime() + Duration.ofMinutes(4).toNanos();
        while (!condition.getAsBoolean()) {
            readers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
            assertThat(System.nanoTime() - giveUp).isNegative();
            LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
        }
    }
}
