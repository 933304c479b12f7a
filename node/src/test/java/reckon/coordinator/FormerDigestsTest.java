package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.api.RunStatus;
import reckon.input.Catalog;
import reckon.input.LocalSite;
import reckon.ledger.Run;
import reckon.plan.Json;
import reckon.planner.PlanOptions;
import reckon.warehouse.Warehouse;

class FormerDigestsTest {
    private static final String SQL = """
            CREATE TABLE t AS SELECT next_number('A', row_number() OVER (ORDER BY id)) AS n
            FROM read_csv('*.csv') WHERE id > getvariable('least')::INT;
            """;
    /** As release 0.2.0 recorded it for that pipeline, with least=0, over a.csv and b.csv. */
    private static final String DIGEST = "ac77c711eadda2709b98eb7cf5d9f7e65608037382fd51b1d7c159ae6d02f311";

    private static final Map<String, String> VARIABLES = Map.of("least", "0");

    @TempDir
    Path input;

    @BeforeEach
    void deliver() throws IOException {
        write("a.csv", 1, 10);
        write("b.csv", 2, 10);
    }

    @Test
    void knowsTheNightAfterACommentALineEndOrAnUnreadVariable() {
        for (String sql : List.of(
                SQL,
                SQL + "-- again\n",
                "-- one\n-- two\n" + SQL,
                SQL + "\n",
                SQL.strip(),
                SQL.replace("\n", "\r\n"),
                SQL.replace("FROM", "  -- why\nFROM"))) {
            assertThat(twin(sql, VARIABLES)).as(sql).isEqualTo(DIGEST);
        }
        assertThat(twin(SQL, Map.of("least", "0", "note", "x"))).isEqualTo(DIGEST);
    }

    @Test
    void andAfterLateFiles() throws IOException {
        write("0.csv", 3, 5);
        assertThat(twin(SQL, VARIABLES)).isEqualTo(DIGEST);
        write("0.csv", 3, 20);
        write("c.csv", 4, 20);
        assertThat(twin(SQL, VARIABLES)).isEqualTo(DIGEST);
    }

    @Test
    void butNoOtherNight() throws IOException {
        assertThat(twin(SQL, Map.of("least", "1"))).isEmpty();
        write("a.csv", 5, 10);
        write("b.csv", 6, 10);
        assertThat(twin(SQL, VARIABLES)).isEmpty();
    }

    @Test
    void knowsANightOfTheFirstReleaseThatReadASmallParquetFile() throws IOException {
        try (InputStream file = Objects.requireNonNull(getClass().getResourceAsStream("small.parquet"))) {
            Files.copy(file, input.resolve("a.parquet"));
        }
        PipelineRequest request = request(
                "CREATE TABLE t AS SELECT next_number('A', row_number() OVER ()) AS n FROM read_parquet('a.parquet');",
                Map.of());
        // As release 0.1.0 recorded it.
        assertThat(new FormerDigests(request, billingOf(request)).ofFirstRelease())
                .isEqualTo("daacf032387cf2edf2a86709d740209629156f6f87131aa21843d2d0f8adc9cf");
    }

    private void write(String name, int id, long writtenMillis) throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(input.resolve(name), "id\n" + id + "\n"), FileTime.fromMillis(writtenMillis));
    }

    private String twin(String sql, Map<String, String> variables) {
        PipelineRequest request = request(sql, variables);
        Run former = Json.TEXT.readValue(
                """
                {"id": "1", "key": "old", "digest": "%s", "drawsNumbers": true, "admittedAtMillis": 15, "deadlineMillis": 0,
                 "state": "PUBLISHED", "rounds": 1, "logEntries": 3, "result": {"drawn": {}, "error": "", "summary": %s}}
                """.formatted(
                                DIGEST,
                                Json.TEXT.writeValueAsString(Json.TEXT.writeValueAsString(
                                        new RunStatus.Figures(0, 2, 2, 0, 0, 0, 1, 1, 0, 0, 0, List.of())))),
                Run.class);
        return new FormerDigests(request, billingOf(request)).among(List.of(former));
    }

    private PipelineRequest request(String sql, Map<String, String> variables) {
        return ApiJson.MAPPER.convertValue(
                Map.of("sql", sql, "input", input.toString(), "variables", variables), PipelineRequest.class);
    }

    static Billing billingOf(PipelineRequest request) {
        try (LocalSite site = new LocalSite()) {
            return Planning.with(
                    request,
                    Instant.now(),
                    Catalog.shared(site, request.input(), request.input()),
                    site,
                    PublishedView.of(Warehouse.open(request.input()), null),
                    new PlanOptions.Cluster(1, 1, 1, 1 << 30),
                    planning -> new Billing(request, planning));
        }
    }
}
