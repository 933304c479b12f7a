package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Lists;
import reckon.testing.LocalPostgres;
import reckon.transfer.CuttingProxy;
import reckon.transfer.lake.LocalLake;

/**
 * Two clusters, each with two projects and the same keys, deliver chains of corrections into one database and one lake. Tables
 * come and go, some versions are passed over, and commands are killed. {@code -Ddeliveries.seed} draws another history.
 */
@Order(0)
class DeliveredChainsTest {
    private static final long SEED = Long.getLong("deliveries.seed", 1);
    private static final int RUNS = 16;
    private static final int KILLED = 128 + 9;
    private static final int UNKNOWN = 3;
    private static final List<String> PROJECTS = List.of("acme", "bolt");

    /** Every version has the first. That is where a lake sees that a key is another cluster's. */
    private static final List<String> TABLES = List.of("heads", "fees", "Lines", "notes");

    @TempDir
    static Path folder;

    private static final List<RunningCluster> CLUSTERS = new ArrayList<>();

    /** Its rows are two in each table, and have its number. */
    private record Version(int number, int cluster, String project, String key, List<String> tables) {
        List<String> rows() {
            return tables.stream()
                    .map(table -> "%s|%s|%d|2".formatted(table.toLowerCase(Locale.ROOT), key, number))
                    .toList();
        }
    }

    /** A database or a lake, beside the versions that it should hold. */
    private static final class Target {
        private final Random random;
        private final int port;
        private final String address;
        private final Map<String, String> environment;
        private final IOSupplier<List<String>> rows;
        private final int answers;
        private final List<Version> held = new ArrayList<>();
        private int kills;
        private int refusals;
        private int deletions;

        /**
         * @param address has PORT for that of a proxy, as the environment's values may
         * @param answers about as many as a delivery gets
         */
        Target(int port, String address, Map<String, String> environment, int answers, IOSupplier<List<String>> rows) {
            random = new Random(SEED + answers);
            this.port = port;
            this.address = address;
            this.environment = environment;
            this.answers = answers;
            this.rows = rows;
        }

        void offer(Version version) throws IOException {
            boolean deletes = random.nextInt(4) > 0;
            int fatalAnswer = random.nextInt(answers);
            if (random.nextInt(5) == 0) {
                return;
            }
            List<Version> ofTheNight = Lists.filter(held, old -> old.project.equals(version.project));
            boolean isRefused = ofTheNight.stream().anyMatch(old -> old.cluster != version.cluster);
            List<String> before = expected();
            if (isRefused) {
                refusals++;
            } else {
                deletions += deletes && held.removeAll(ofTheNight) ? 1 : 0;
                held.add(version);
            }

            Reckon.Result first = deliver(version, deletes, fatalAnswer);
            if (first.exitCode() == KILLED) {
                kills++;
                assertThat(sorted(rows.get()))
                        .as("seed %d, killed: %s", SEED, version)
                        .isIn(before, expected());
            } else {
                first.expect(isRefused ? 2 : 0);
            }
            deliver(version, deletes, Integer.MAX_VALUE).expect(isRefused ? 2 : 0);
            assertThat(sorted(rows.get())).as("seed %d: %s", SEED, version).isEqualTo(expected());
        }

        private List<String> expected() {
            return sorted(
                    held.stream().flatMap(version -> version.rows().stream()).toList());
        }

        private Reckon.Result deliver(Version version, boolean deletes, int fatalAnswer) throws IOException {
            CompletableFuture<Process> process = new CompletableFuture<>();
            AtomicInteger left = new AtomicInteger(fatalAnswer);
            try (CuttingProxy proxy = new CuttingProxy(port, (_, _) -> {
                boolean isTime = left.getAndDecrement() <= 0;
                if (isTime) {
                    process.join().destroyForcibly().onExit().join();
                }
                return isTime;
            })) {
                String own = Integer.toString(proxy.uri().getPort());
                ProcessBuilder shell = Manual.shell(
                        "exec reckon deliver %s --to %s --old-rows %s"
                                .formatted(version.key, address.replace("PORT", own), deletes ? "delete" : "keep"),
                        folder,
                        CLUSTERS.get(version.cluster));
                environment.forEach((name, value) -> shell.environment().put(name, value.replace("PORT", own)));
                // A process that is killed leaves its temporary folder.
                shell.environment().merge("RECKON_JAVA_OPTIONS", " -Djava.io.tmpdir=" + folder, String::concat);
                return Reckon.call(shell, process::complete);
            }
        }
    }

    @BeforeAll
    static void start() throws IOException {
        for (String name : List.of("north", "south")) {
            Path own = Files.createDirectory(folder.resolve(name));
            CLUSTERS.add(new RunningCluster(own, "--workers", 1, "--worker-memory", "600m"));
            Files.createDirectories(CLUSTERS.getLast().input());
            PROJECTS.forEach(project ->
                    CLUSTERS.getLast().call("project", "create", project).expect(0));
        }
    }

    @AfterAll
    static void stop() {
        CLUSTERS.forEach(RunningCluster::close);
    }

    @Test
    void eachTargetHoldsJustTheVersionsThatItShould() throws Exception {
        LocalPostgres erp = LocalPostgres.newDatabase();
        try (LocalLake lake = new LocalLake("file://" + folder.resolve("lake"))) {
            List<Target> targets = List.of(targetOf(erp), targetOf(lake));
            Random random = new Random(SEED);
            Map<List<Object>, List<String>> chains = new HashMap<>();
            for (int number = 0; number < RUNS; number++) {
                int cluster = random.nextInt(CLUSTERS.size());
                String project = PROJECTS.get(random.nextInt(PROJECTS.size()));
                List<String> chain = chains.computeIfAbsent(List.of(cluster, project), _ -> new ArrayList<>());
                Version version = new Version(
                        number,
                        cluster,
                        project,
                        "%s/night-%d".formatted(project, chain.size()),
                        Lists.filter(TABLES, table -> table.equals(TABLES.getFirst()) || random.nextBoolean()));
                publish(version, chain);
                chain.add(version.key);
                Lists.map(
                                targets,
                                target -> CompletableFuture.runAsync(
                                        () -> Uncheck.run(() -> target.offer(version)), Thread.ofPlatform()::start))
                        .forEach(CompletableFuture::join);
            }
            assertThat(targets)
                    .allSatisfy(target -> assertThat(List.of(target.kills, target.refusals, target.deletions))
                            .as("kills, refusals and deletions")
                            .doesNotContain(0));
        }
    }

    @Test
    void aStaleTableGoesOnlyIfThatIsAllowed() {
        RunningCluster cluster = CLUSTERS.getFirst();
        run(cluster, "day", "CREATE TABLE charges AS SELECT 100 AS cents");
        run(
                cluster,
                "month",
                "CREATE TABLE totals AS FROM 'published/day*/charges/*.parquet'; CREATE TABLE rates AS SELECT 1 AS n");
        run(cluster, "day-b", "CREATE TABLE charges AS SELECT 500 AS cents", "--replaces", "day");
        Path out = folder.resolve("outbox");

        assertThat(cluster.call("deliver", "month", "--to", out.resolve("all"))
                        .expect(2)
                        .err())
                .contains("stale", "totals", "--allow-stale");
        assertThat(out).doesNotExist();
        cluster.call("deliver", "month", "--to", out.resolve("rates"), "--table", "rates")
                .expect(0);
        cluster.call("deliver", "month", "--to", out.resolve("all"), "--allow-stale")
                .expect(0);

        assertThat(out.resolve("all/totals.csv")).hasContent("cents\n100\n");
        assertThat(Reckon.call(Manual.shell("reckon output month >/dev/full", folder, cluster))
                        .expect(UNKNOWN)
                        .err())
                .contains("standard output");
    }

    private static Target targetOf(LocalPostgres erp) {
        erp.psql("CREATE SCHEMA books; ALTER DATABASE %s SET search_path = public, books".formatted(erp.name()));
        TABLES.forEach(table -> erp.psql(
                "CREATE TABLE %s%s (n int, run_key text)".formatted(table.equals("fees") ? "books." : "", table)));
        String rows = TABLES.stream()
                .map("SELECT lower('%1$s'), run_key, n, count(*) FROM %1$s GROUP BY 2, 3"::formatted)
                .collect(Collectors.joining(" UNION ALL "));
        return new Target(
                erp.port(),
                erp.url().replace(":" + erp.port(), ":PORT"),
                Map.of("PGPASSWORD", LocalPostgres.PASSWORD, "PGSSLMODE", "disable"),
                60,
                () -> erp.psql(rows));
    }

    private static Target targetOf(LocalLake lake) throws IOException {
        String eachTable = "for name in '%s'.lower().split():\n    ".formatted(String.join(" ", TABLES));
        lake.python(eachTable
                + "lake.create_table('billing.' + name, pa.schema([('n', pa.int64()), ('run_key', pa.string())]))");
        Map<String, String> environment = new HashMap<>(lake.environment());
        environment.put("RECKON_CATALOG_LAKE_URI", "http://127.0.0.1:PORT");
        return new Target(lake.port(), "iceberg://lake/billing", environment, 10, () -> lake.python(eachTable + """
                rows = [(row["run_key"], row["n"]) for row in table(name).scan().to_arrow().to_pylist()]
                    for row in set(rows): print(name, *row, rows.count(row), sep="|")
                """));
    }

    private static void publish(Version version, List<String> chain) {
        String sql = version.tables.stream()
                .map(table -> "CREATE TABLE %s AS SELECT %d AS n FROM range(2);".formatted(table, version.number))
                .collect(Collectors.joining());
        Stream<String> options = chain.isEmpty() ? Stream.empty() : Stream.of("--replaces", chain.getLast());
        run(CLUSTERS.get(version.cluster), version.key, sql, options.toArray());
    }

    private static void run(RunningCluster cluster, String key, String sql, Object... options) {
        Reckon.Result result;
        do {
            result = cluster.run(key, sql, options);
        } while (result.exitCode() == UNKNOWN);
        result.expect(0);
    }

    private static List<String> sorted(List<String> rows) {
        return rows.stream().sorted().toList();
    }
}
