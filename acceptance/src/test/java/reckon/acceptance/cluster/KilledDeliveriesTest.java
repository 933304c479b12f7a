package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.s3.LocalS3;
import reckon.testing.LocalPostgres;
import reckon.transfer.CuttingProxy;
import reckon.transfer.lake.LocalLake;

/**
 * The command {@code deliver} as a process, against a real PostgreSQL and Iceberg's own catalog. A night is delivered by two
 * at once. Its correction, which deletes the old rows, is killed at one answer of the target after the other, and last at that of
 * its commit. The next night lives on, but never hears of its commit.
 */
@Order(0)
@Execution(ExecutionMode.CONCURRENT)
class KilledDeliveriesTest {
    private static final int KILLED = 128 + 9;
    private static final int UNKNOWN = 3;

    /** The count, the distinct values and the sum of the numbers from 0 to 199 and from 1,000 to 1,299, in each table. */
    private static final List<String> IN_THE_END = List.of("500|500|364750", "500|500|364750");

    @TempDir
    static Path folder;

    private static RunningCluster cluster;

    /** A target, with proxies before all of its servers. */
    private interface Proxied {
        /** @param cuts is asked about each answer, which is lost if it says so */
        Reckon.Result deliver(String key, Predicate<String> cuts, CompletableFuture<Process> process)
                throws IOException;
    }

    @BeforeAll
    static void start() throws IOException {
        cluster = new RunningCluster(folder, "--workers", 1, "--worker-memory", "600m");
        Files.createDirectories(cluster.input());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void everyRowArrivesOnceInPostgres() throws IOException {
        LocalPostgres erp = LocalPostgres.newDatabase();
        Proxied target = (key, cuts, process) -> {
            try (CuttingProxy proxy = new CuttingProxy(erp.port(), (_, answer) -> cuts.test(answer))) {
                return call(
                        key,
                        proxy.before(erp).url(),
                        Map.of("PGPASSWORD", LocalPostgres.PASSWORD, "PGSSLMODE", "disable"),
                        process);
            }
        };
        Predicate<String> isOfCommit = answer -> answer.contains("COMMIT\0");

        publish("erp-mon", 0, 100);
        CompletableFuture<Reckon.Result> second = new CompletableFuture<>();
        Predicate<String> letsTheSecondIn = once(answer -> answer.contains("COPY 100\0"));
        Reckon.Result first = deliver(target, "erp-mon", answer -> {
            if (letsTheSecondIn.test(answer)) {
                var _ = second.completeAsync(() -> deliver(target, "erp-mon", _ -> false), Thread.ofPlatform()::start);
                erp.await(
                        "SELECT count(*) = 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'");
            }
            return false;
        });
        assertThat(isRepeat(first)).isFalse();
        assertThat(isRepeat(second.join())).isTrue();

        String keys = "SELECT DISTINCT run_key FROM invoices UNION ALL SELECT DISTINCT run_key FROM lines";
        assertThat(killAtEachStep(target, "erp-mon", isOfCommit, () -> erp.psql(keys)))
                .isGreaterThan(20);

        publish("erp-tue", 1000, 1300);
        deliver(target, "erp-tue", isOfCommit).expect(UNKNOWN);
        assertThat(isRepeat(deliver(target, "erp-tue", _ -> false))).isTrue();

        String figures = "SELECT count(*), count(DISTINCT n), sum(n) FROM ";
        assertThat(erp.psql(figures + "invoices UNION ALL " + figures + "lines"))
                .isEqualTo(IN_THE_END);
    }

    @Test
    void everyRowArrivesOnceInALake() throws Exception {
        LocalS3 store = LocalS3.shared();
        try (LocalLake lake = new LocalLake(store.newBucket().resolve("lake").toString())) {
            lake.python("""
                    for name in ("invoices", "lines"):
                        lake.create_table("billing." + name, pa.schema([("n", pa.int64()), ("run_key", pa.string())]))
                    """);
            Proxied target = (key, cuts, process) -> {
                BiPredicate<Integer, String> atHeads =
                        (_, piece) -> piece.matches("(?s)HTTP/1.1 [2-5].*") && cuts.test(piece);
                try (CuttingProxy catalog = new CuttingProxy(lake.port(), atHeads);
                        CuttingProxy files = new CuttingProxy(store.endpoint().getPort(), atHeads)) {
                    Map<String, String> environment = new HashMap<>(lake.environment());
                    environment.put("RECKON_CATALOG_LAKE_URI", catalog.uri().toString());
                    environment.putAll(store.environment(files.uri()));
                    return call(key, "iceberg://lake/billing", environment, process);
                }
            };
            // Nothing else of a delivery is answered without content.
            Predicate<String> isOfCommit = answer -> answer.startsWith("HTTP/1.1 204");

            publish("lake-mon", 0, 100);
            CompletableFuture<Reckon.Result> second = new CompletableFuture<>();
            lake.beforeCommits.add(() -> second.complete(deliver(target, "lake-mon", _ -> false)));
            assertThat(isRepeat(deliver(target, "lake-mon", _ -> false))).isTrue();
            assertThat(isRepeat(second.join())).isFalse();
            assertThat(second.join().err()).as("the library's log").doesNotContain("CommitReport");

            assertThat(killAtEachStep(target, "lake-mon", isOfCommit, () -> lake.lastRunsOf("invoices", "lines")))
                    .isGreaterThan(10);

            publish("lake-tue", 1000, 1300);
            deliver(target, "lake-tue", isOfCommit).expect(UNKNOWN);
            assertThat(isRepeat(deliver(target, "lake-tue", _ -> false))).isTrue();

            assertThat(lake.python(store, """
                    for name in ("invoices", "lines"):
                        numbers = table(name).scan().to_arrow()["n"].to_pylist()
                        print(len(numbers), len(set(numbers)), sum(numbers), sep="|")
                    """)).isEqualTo(IN_THE_END);
        }
    }

    /**
     * Corrects a night. Each attempt gets one answer more than the one before, and so is the repeat of that. Returns how many were killed.
     *
     * @param runs whose rows the two tables have
     */
    private static int killAtEachStep(
            Proxied target, String night, Predicate<String> isOfCommit, Supplier<List<String>> runs)
            throws IOException {
        String correction = night + "-b";
        publish(correction, 0, 200, "--replaces", night);
        int killed = 0;
        while (runs.get().equals(List.of(night, night))) {
            AtomicInteger answersLeft = new AtomicInteger(killed++);
            CompletableFuture<Process> process = new CompletableFuture<>();
            Predicate<String> kills = answer -> {
                boolean isTime = answersLeft.getAndDecrement() <= 0 || isOfCommit.test(answer);
                if (isTime) {
                    process.join().destroyForcibly().onExit().join();
                }
                return isTime;
            };
            target.deliver(correction, kills, process).expect(KILLED);
        }
        assertThat(runs.get()).containsExactly(correction, correction);
        assertThat(isRepeat(deliver(target, correction, _ -> false))).isTrue();
        return killed;
    }

    private static void publish(String key, int first, int end, Object... options) {
        String rows = "FROM range(%d, %d) t(n)".formatted(first, end);
        // The key tells the two tests' nights apart.
        String sql = "CREATE TABLE invoices AS %s WHERE '%s' <> ''; CREATE TABLE lines AS %1$s".formatted(rows, key);
        Reckon.Result result;
        do {
            result = cluster.run(key, sql, options);
        } while (result.exitCode() == UNKNOWN);
        result.expect(0);
    }

    private static Reckon.Result deliver(Proxied target, String key, Predicate<String> cuts) {
        return Uncheck.get(() -> target.deliver(key, cuts, new CompletableFuture<>()));
    }

    private static Reckon.Result call(
            String key, String to, Map<String, String> environment, CompletableFuture<Process> process) {
        String oldRows = key.endsWith("-b") ? " --old-rows delete" : "";
        ProcessBuilder shell =
                Manual.shell("exec reckon deliver %s --to %s --json%s".formatted(key, to, oldRows), folder, cluster);
        shell.environment().putAll(environment);
        // A process that is killed leaves its temporary folder.
        shell.environment().merge("RECKON_JAVA_OPTIONS", " -Djava.io.tmpdir=" + folder, String::concat);
        return Reckon.call(shell, process::complete);
    }

    private static boolean isRepeat(Reckon.Result result) {
        return result.expect(0).json().path("repeated").asBoolean();
    }

    private static Predicate<String> once(Predicate<String> condition) {
        AtomicBoolean was = new AtomicBoolean();
        return text -> condition.test(text) && !was.getAndSet(true);
    }
}
