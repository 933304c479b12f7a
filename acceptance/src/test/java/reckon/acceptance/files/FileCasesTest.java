package reckon.acceptance.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.client.Client;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.plan.Installation;
import reckon.plan.ReckonException;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs each folder of {@code acceptance/src/test/cases} on one cluster of real processes. A case has {@code input/},
 * {@code pipeline.sql} and an {@link Expectations expected.txt}. {@code -Dcases=REGEX} runs only some.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("FileCasesTest")
class FileCasesTest {
    private static final Path CASES = Installation.home().resolve("acceptance/src/test/cases");

    private static LocalCluster cluster;
    private static Client client;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.start(folder.resolve("cluster"), new Layout.Size(2, 1, "1g"), List.of());
        client = cluster.client(Duration.ofMinutes(1));
    }

    @AfterAll
    static void stop() {
        cluster.stop();
    }

    static List<String> cases() throws IOException {
        try (Stream<Path> folders = Files.list(CASES)) {
            return folders.map(folder -> folder.getFileName().toString())
                    .filter(name -> name.matches(System.getProperty("cases", ".*")))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("cases")
    void givesItsRightResult(String name) throws IOException {
        List<Expectations> runs = Expectations.parse(Files.readAllLines(CASES.resolve(name + "/expected.txt")));
        for (int number = 0; number < runs.size(); number++) {
            Expectations expected = runs.get(number);
            JsonNode run = run(name, number, expected.request());
            if (expected.error().isEmpty()) {
                assertThat(run.path("state").asString()).as("%s: %s", name, run).isEqualTo("published");
            } else {
                assertThat(run.path("state").asString()).as("%s: %s", name, run).isEqualTo("failed");
                assertThat(run.path("error").asString()).as(name).contains(expected.error());
            }
            expected.tables()
                    .forEach((table, lines) -> assertThat(lines(run, table))
                            .as("%s: %s", name, table)
                            .isEqualTo(lines));
        }
    }

    /** It reads input as a run does, so it has each case's tables too. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("referenceCases")
    void theReferenceGivesTheSame(String name, @TempDir Path out) throws IOException {
        Path folder = CASES.resolve(name);
        Expectations expected = Expectations.parse(Files.readAllLines(folder.resolve("expected.txt")))
                .getFirst();
        List<Object> words = new ArrayList<>(List.of(
                "reference",
                folder.resolve("pipeline.sql"),
                "--input",
                folder.resolve("input"),
                "--out",
                out,
                "--time-zone",
                expected.request().path("time_zone").asString("UTC")));
        expected.request()
                .path("variables")
                .forEachEntry((variable, value) -> words.add("--set=" + variable + "=" + value.asString()));
        Reckon.Result result = Reckon.call(words.toArray());
        assertThat(result.exitCode() == 0)
                .as("%s: %s", name, result)
                .isEqualTo(expected.error().isEmpty());
        JsonNode run = ApiJson.MAPPER.createObjectNode().put("output", out.toString());
        expected.tables()
                .forEach((table, lines) ->
                        assertThat(lines(run, table)).as(table).isEqualTo(lines));
    }

    static List<String> referenceCases() throws IOException {
        return System.getProperty("cases") != null
                ? cases()
                : List.of(
                        "bad-values-unread",
                        "csv-beyond-the-sample",
                        "csv-copied-file",
                        "csv-totals-dropped",
                        "guessed-integer-beside-codes",
                        "rejected-rows",
                        "spark-legacy-calendar");
    }

    /** Without a bound, the sample of this file takes 1.8 GB. The first case is run so that all else has started. */
    @Test
    @Order(1)
    @EnabledOnOs(OS.LINUX)
    void largeValuesCostTheCoordinatorsLittleMemory() throws IOException {
        run("int96-instant-as-local", -1, ApiJson.MAPPER.createObjectNode());
        long before = peakMebibytes();
        run("large-values-swell-coordinator", -1, ApiJson.MAPPER.createObjectNode());
        assertThat(peakMebibytes() - before).isLessThan(400);
    }

    private static long peakMebibytes() throws IOException {
        long kibibytes = 0;
        for (var coordinator : cluster.coordinators()) {
            Path status = Path.of("/proc/" + coordinator.process().orElseThrow().pid() + "/status");
            for (String line : Files.readAllLines(status)) {
                kibibytes += line.startsWith("VmHWM") ? Long.parseLong(line.replaceAll("\\D", "")) : 0;
            }
        }
        return kibibytes >> 10;
    }

    private static JsonNode run(String name, int number, ObjectNode fields) throws IOException {
        Path folder = CASES.resolve(name);
        String file = fields.path("file").asString("pipeline.sql");
        ObjectNode request = ApiJson.MAPPER
                .createObjectNode()
                .put("key", name + "-" + number)
                .put("file", file)
                .put("sql", Files.readString(folder.resolve(file)))
                .put("input", folder.resolve("input").toString())
                .setAll(fields);
        try {
            return client.run(ApiJson.MAPPER.treeToValue(request, PipelineRequest.class), _ -> {});
        } catch (ReckonException refused) {
            return ApiJson.MAPPER.createObjectNode().put("state", "failed").put("error", refused.getMessage());
        }
    }

    private static List<String> lines(JsonNode run, String table) {
        String files = "read_parquet(" + Sql.literal(run.path("output").asString() + "/" + table + "/*.parquet") + ")";
        List<String> lines = new ArrayList<>(RunningCluster.rows(
                "SELECT array_to_string(list(column_name || ' ' || column_type), '|') FROM (DESCRIBE FROM " + files
                        + ")"));
        lines.addAll(RunningCluster.rows("SET TimeZone = 'UTC'; SELECT concat_ws('|', *COLUMNS(*)) FROM"
                + " (SELECT coalesce(CAST(COLUMNS(*) AS VARCHAR), 'NULL') FROM (FROM " + files + " ORDER BY ALL))"));
        return lines;
    }
}
