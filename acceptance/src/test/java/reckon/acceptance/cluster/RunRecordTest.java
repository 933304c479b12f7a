package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.local.LocalCluster;
import reckon.net.Release;
import tools.jackson.databind.JsonNode;

/** What an auditor learns from `show`, long after the night. */
@Execution(ExecutionMode.CONCURRENT)
class RunRecordTest {
    private static final String BILLS = """
            -- Müller's bills
            CREATE TABLE bills AS
            SELECT id, getvariable('day') AS day, next_number('INV', row_number() OVER (ORDER BY id)) AS no
            FROM read_parquet('events/*.parquet');
            CREATE UNIQUE INDEX billed ON bills (id);
            CREATE TABLE disputes AS FROM bills WHERE id < 0;
            """;

    @TempDir
    Path folder;

    @Test
    void theRecordOutlivesARestartARetirementAndTheLedgerButANamedTokenDoesNot() throws IOException {
        try (var cluster = new RunningCluster(
                folder, "--workers", 1, "--slots", 1, "--worker-memory", "800m", "--input-root", folder)) {
            cluster.writeInput("events/a.parquet", "FROM range(3) t(id)");
            cluster.writeInput("events/b.parquet", "FROM range(3, 5) t(id)");
            String token = cluster.call("token", "create", "nightly", "--role", "submitter")
                    .expect(0)
                    .json()
                    .path("token")
                    .asString();
            Path credentials = Files.createDirectories(folder.resolve("nightly"));
            Files.writeString(credentials.resolve("token"), token);
            Reckon.call(
                            "run",
                            cluster.pipeline(BILLS),
                            "--input",
                            cluster.input(),
                            "--key",
                            "monday",
                            "--set",
                            "day=2027-01-04",
                            "--cluster",
                            cluster.coordinator(false),
                            "--credentials",
                            credentials)
                    .expect(0);

            JsonNode first = cluster.call("show", "monday").expect(0).json();
            assertThat(first.path("sql").asString()).isEqualTo(BILLS);
            assertThat(first.path("submitted_by").asString()).isEqualTo("nightly");
            assertThat(first.path("release").asString()).isEqualTo(Release.VERSION);
            assertThat(first.path("variables").toString()).isEqualTo("{\"day\":\"2027-01-04\"}");
            assertThat(first.path("tables").toString()).isEqualTo("{\"bills\":5,\"disputes\":0}");
            assertThat(first.path("inputs").findValuesAsString("path"))
                    .containsExactly("events/a.parquet", "events/b.parquet");
            assertThat(first.at("/inputs/1/size").asLong())
                    .isEqualTo(Files.size(cluster.input().resolve("events/b.parquet")));
            assertThat(first.at("/series/INV/last").asInt()).isEqualTo(5);
            assertThat(first.path("not_recorded")).isEmpty();
            assertThat(Reckon.call("show", "monday", "--cluster", cluster.dir())
                            .expect(0)
                            .out())
                    .contains("nightly", "INV: 1 to 5", "bills: 5", "  -- Müller's bills\n");
            cluster.call("show", "sunday").expect(1);

            cluster.run("tuesday", "CREATE TABLE bills AS FROM read_parquet('published/*/bills/*.parquet')")
                    .expect(0);
            requireSameRecord(cluster, first);

            cluster.call("retire", "monday", "--forget").expect(0);
            cluster.close();
            cluster.start();
            requireSameRecord(cluster, first);
            Http.ok(new Http(cluster.coordinator(false), token).get("/v1/status"));

            cluster.close();
            LocalCluster local = new LocalCluster(cluster.dir());
            for (var lost : local.coordinators().subList(1, 3)) {
                FileUtils.deleteDirectory(lost.folder().toFile());
            }
            LocalCluster.startForRepair(cluster.dir(), local.size());
            cluster.call("coordinator", "recover").expect(0);
            requireSameRecord(cluster, first);
            // The disk that is left may have missed a revocation.
            assertThat(new Http(cluster.coordinator(true), token)
                            .get("/v1/status")
                            .statusCode())
                    .isEqualTo(401);
        }
    }

    private static void requireSameRecord(RunningCluster cluster, JsonNode first) {
        JsonNode tuesday = cluster.call("show", "tuesday").expect(0).json();
        assertThat(tuesday.path("covers").toString()).isEqualTo("[\"monday\"]");
        assertThat(tuesday.path("not_recorded")).isEmpty();
        JsonNode later = cluster.call("show", "monday").expect(0).json();
        List.of("sql", "submitted_by", "release", "variables", "tables", "inputs", "not_recorded")
                .forEach(field -> assertThat(later.path(field)).as(field).isEqualTo(first.path(field)));
        assertThat(later.at("/series/INV/last").asInt()).isEqualTo(5);
    }
}
