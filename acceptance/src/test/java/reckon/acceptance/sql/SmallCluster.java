package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reckon.acceptance.cluster.RunningCluster;
import reckon.api.PipelineRequest;
import reckon.client.Client;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.sql.Sql;
import reckon.sql.reference.OutputComparison;
import reckon.sql.reference.ReferenceRun;
import tools.jackson.databind.JsonNode;

/** Three real workers with little memory, each in another time zone. */
final class SmallCluster implements AutoCloseable {
    /** About the least with which DuckDB can spill a window. */
    static final int WORKER_MEBIBYTES = 400;

    /** Of the runs, and of no worker. */
    private static final String TIME_ZONE = "Europe/Berlin";

    private final Path folder;
    private final LocalCluster cluster;
    private final Client client;
    private int runs;

    SmallCluster(Path folder) throws IOException {
        this.folder = folder;
        Path home = folder.resolve("cluster");
        Layout.Size size = new Layout.Size(3, 1, WORKER_MEBIBYTES + "m");
        cluster = LocalCluster.start(home, size, List.of("env", "TZ=UTC"));
        List<String> zones = List.of("Asia/Kolkata", "America/Los_Angeles");
        for (int i = 0; i < zones.size(); i++) {
            ProcessHandle worker = cluster.workers().get(i).process().orElseThrow();
            worker.destroyForcibly();
            worker.onExit().join();
            LocalCluster.start(home, size, List.of("env", "TZ=" + zones.get(i)));
        }
        client = cluster.client(Duration.ofMinutes(1));
    }

    Path input() {
        return folder.resolve("input");
    }

    /** Writes {@code name/*.parquet} from a select list over the row number {@code i}. */
    void write(String name, int files, long rows, String columns) throws IOException {
        Path target = Files.createDirectories(input().resolve(name));
        for (int file = 0; file < files; file++) {
            RunningCluster.rows("COPY (SELECT %s FROM range(%d, %d) rows(i)) TO %s (ROW_GROUP_SIZE 20000)"
                    .formatted(
                            columns,
                            rows * file / files,
                            rows * (file + 1) / files,
                            Sql.literal(target.resolve(file + ".parquet").toString())));
        }
    }

    /** The run's last status. */
    JsonNode run(String sql, String plan, String... without) {
        return client.run(
                new PipelineRequest(
                        "run-" + runs++,
                        "test.sql",
                        sql,
                        input().toString(),
                        false,
                        new TreeMap<>(),
                        TIME_ZONE,
                        null,
                        null,
                        plan,
                        List.of(without),
                        "auto",
                        null,
                        false,
                        true,
                        null,
                        List.of(),
                        null,
                        false,
                        new TreeMap<>(),
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null),
                _ -> {});
    }

    /** Runs the pipeline, and asserts that every table has the reference's columns, types and rows. */
    JsonNode check(String sql, String... without) {
        return check(sql, run(sql, "auto", without));
    }

    /** @param sql what stock DuckDB runs */
    JsonNode check(String sql, JsonNode run) {
        assertThat(run.path("state").asString()).as(run::toString).isEqualTo("published");
        Path expected = folder.resolve("reference-" + runs++);
        new ReferenceRun(input(), null, Map.of(), Map.of(), TIME_ZONE, 2, false).run("test.sql", sql, expected);
        assertThat(OutputComparison.of(expected, Path.of(run.path("output").asString()))
                        .differences())
                .isEmpty();
        return run;
    }

    @Override
    public void close() {
        cluster.stop();
    }
}
