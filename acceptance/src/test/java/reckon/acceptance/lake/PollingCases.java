package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.lake.LakeTest.LAKE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.input.Parallel;
import reckon.plan.Lists;

/** Spark and pyiceberg themselves poll while leaders are killed. {@link CatalogFaultsTest} asks far more often. */
abstract class PollingCases {
    private static final int ROWS = 3;

    private final Readers readers = LAKE.readers;
    /** The rows of either table after each run, that under way included. */
    private final List<List<String>> steps = new CopyOnWriteArrayList<>();

    private final Map<Integer, String> keysByNight = new TreeMap<>();
    private int latestSeen;
    private volatile int seenByAll;
    private volatile boolean isOver;

    @Test
    void bothReadersSeeWholeNightsInOrderWhileLeadersAreKilled(@TempDir Path folder) throws IOException {
        try (Lakehouse house = Lakehouse.inFolder(folder, Map.of())) {
            house.call("namespace", "create", "billing", "night-*").expect(0);
            publish(house, 0, "night-0");
            List<String> catalogs =
                    Lists.map(house.cluster().layout().coordinators(), address -> attach(house, address));
            CompletableFuture<?> polling = Parallel.start("readers", () -> {
                while (!isOver) {
                    catalogs.forEach(this::poll);
                }
                return catalogs;
            });
            for (int night = 1; night <= 3; night++) {
                String key = "night-" + night;
                ProcessHandle leader =
                        ProcessHandle.of(Long.parseLong(house.leader())).orElseThrow();
                CompletableFuture<?> kill = Parallel.start("fault", () -> {
                    await(polling, () -> Files.exists(folder.resolve("warehouse", key)));
                    return leader.destroyForcibly();
                });
                publish(house, night, key);
                kill.join();
                publish(house, night, "fix-" + night, "--replaces", key);
                await(polling, () -> seenByAll == steps.size() - 1);
                house.start();
            }
            isOver = true;
            polling.join();
        } finally {
            isOver = true;
        }
    }

    private String attach(Lakehouse house, String address) {
        String name = "polled" + address.replaceAll("\\D", "");
        Map<String, String> settings = house.settings();
        settings.put("uri", "http://" + address + "/iceberg");
        readers.attach(name, settings);
        return name;
    }

    private void publish(Lakehouse house, int night, String key, Object... options) {
        keysByNight.put(night, key);
        steps.add(keysByNight.values().stream()
                .flatMap(run ->
                        IntStream.range(0, ROWS).mapToObj(n -> "{\"n\": %d, \"run_key\": \"%s\"}".formatted(n, run)))
                .sorted()
                .toList());
        house.publish(
                key,
                "CREATE TABLE invoices AS FROM range(%d) r(n); CREATE TABLE journal AS FROM invoices".formatted(ROWS),
                options);
    }

    private void poll(String catalog) {
        try {
            see(readers.pyiceberg(catalog, "billing.invoices", "true"));
            String pinned = readers.call("pinned", catalog, "billing").getFirst();
            List<String> invoices = see(readers.spark("FROM %s.`%s`.invoices".formatted(catalog, pinned)));
            assertThat(readers.spark("FROM %s.`%s`.journal".formatted(catalog, pinned)))
                    .isEqualTo(invoices);
            assertThat(readers.pyiceberg(catalog, pinned + ".journal", "true")).isEqualTo(invoices);
            see(readers.spark("FROM %s.billing.journal".formatted(catalog)));
            seenByAll = steps.indexOf(invoices);
        } catch (IllegalStateException noAnswer) {
            assertThat(noAnswer.getMessage())
                    .as("its coordinator is down, or knows no leader")
                    .containsAnyOf("ConnectionError", "Error occurred while processing", "ServiceUnavailable");
        }
    }

    private List<String> see(List<String> rows) {
        assertThat(rows).isIn(List.copyOf(steps).stream().skip(latestSeen).toList());
        latestSeen = steps.indexOf(rows);
        return rows;
    }

    /** It ends at once if the readers have found something wrong. */
    private static void await(CompletableFuture<?> polling, BooleanSupplier condition) {
        long giveUp = System.nanoTime() + Duration.ofMinutes(10).toNanos();
        while (!condition.getAsBoolean()) {
            var _ = polling.getNow(null);
            assertThat(System.nanoTime() - giveUp).isNegative();
            LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
        }
    }
}
