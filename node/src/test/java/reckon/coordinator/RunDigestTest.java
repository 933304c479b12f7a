package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.coordinator.admission.Billing;
import reckon.coordinator.admission.RunDigest;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.InputFiles;
import reckon.input.site.LocalSite;
import reckon.input.site.SpreadSite;
import reckon.plan.index.IndexUse;
import reckon.planner.PlanOptions;
import reckon.warehouse.Warehouse;

class RunDigestTest {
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
    void theRecipeOfTheSecondReleaseStands() {
        PipelineRequest request = request(SQL, VARIABLES);
        assertThat(RunDigest.of(request, billingOf(request).files().values())).isEqualTo(DIGEST);
    }

    @Test
    void aSeriesIsKnownBeforeTheRunOnlyIfItIsConstant() {
        IndexUse named = billingOf(request(SQL.replace("'A'", "'A-' || getvariable('least')"), VARIABLES))
                .profile("")
                .use();
        assertThat(named.series()).containsExactly("A-0");
        assertThat(named.seriesPrefixes()).isEmpty();

        IndexUse computed = billingOf(request(SQL.replace("'A'", "'A-' || id"), VARIABLES))
                .profile("")
                .use();
        assertThat(computed.series()).isEmpty();
        assertThat(computed.seriesPrefixes()).containsExactly("A-");
    }

    @Test
    void knowsANightOfTheFirstReleaseThatReadASmallParquetFile() throws IOException {
        try (InputStream file = Objects.requireNonNull(getClass().getResourceAsStream("small.parquet"))) {
            Files.copy(file, input.resolve("a.parquet"));
        }
        PipelineRequest request = request(
                "CREATE TABLE t AS SELECT next_number('A', row_number() OVER ()) AS n FROM read_parquet('a.parquet');",
                Map.of());
        try (LocalSite site = new LocalSite()) {
            InputFiles files = new InputFiles(request.root(), site, new TreeMap<>());
            // As release 0.1.0 recorded it.
            assertThat(RunDigest.ofFirstRelease(billingOf(request), files))
                    .isEqualTo("daacf032387cf2edf2a86709d740209629156f6f87131aa21843d2d0f8adc9cf");

            InputFiles withoutWorkers = new InputFiles(
                    request.root(),
                    new SpreadSite(site, () -> {
                        throw new IllegalStateException("a worker is needed");
                    }),
                    new TreeMap<>());
            assertThatThrownBy(() -> RunDigest.ofFirstRelease(billingOf(request), withoutWorkers))
                    .hasMessage("a worker is needed");
        }
    }

    private void write(String name, int id, long writtenMillis) throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(input.resolve(name), "id\n" + id + "\n"), FileTime.fromMillis(writtenMillis));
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
