package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.local.LocalCluster;
import reckon.testing.Tool;
import tools.jackson.databind.JsonNode;

/** A billing team's week on real processes. Everyone knows only the address of a coordinator that does not lead. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("TeamsWeekTest")
class TeamsWeekTest {
    private static final String BILLS = """
            CREATE TABLE bills AS
            SELECT id, %s AS cents, 'INV-' || next_number('INV', row_number() OVER (ORDER BY id)) AS invoice
            FROM 'events/*.parquet', 'rates/*.parquet';
            CREATE UNIQUE INDEX billed ON bills (id);
            SELECT id, cents FROM bills WHERE cents < 0;
            SELECT id FROM bills WHERE cents IS NULL;
            """;

    @TempDir
    Path folder;

    RunningCluster cluster;

    @BeforeEach
    void start() throws IOException {
        cluster = RunningCluster.withSteadyLeader(
                folder, "--workers", 2, "--slots", 1, "--worker-memory", "800m", "--input-root", folder);
        cluster.writeInput("monday/events/a.parquet", "SELECT range AS id, range AS kilos FROM range(1, 4)");
        cluster.writeInput("tuesday/events/a.parquet", "SELECT range AS id, range - 3 AS kilos FROM range(4, 8)");
        cluster.writeInput("finance/rates.parquet", "SELECT 10 AS rate");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyTryPublishCorrectAndAudit(boolean overHttp) throws IOException {
        Desk founder = deskOf(new LocalCluster(cluster.dir()).credentials().token(), overHttp);
        String engineersToken = founder.createToken("engineer", "submitter");
        String auditorsToken = founder.createToken("auditor", "reader");
        String operatorsToken = founder.createToken("operator", "operator");
        Desk engineer = deskOf(engineersToken, overHttp);
        night(engineer, "monday", "monday", "kilos * rate", Optional.empty());
        night(engineer, "tuesday", "tuesday", "kilos * rate", Optional.empty());
        Optional<String> tuesday = Optional.of("tuesday");

        JsonNode botched = night(engineer, "", "tuesday", "nullif(kilos, 4) * rate - 25", tuesday);
        assertThat(botched.path("error").asString()).contains("2 checks found rows: 2 at line 5, 1 at line 6", "-15");

        assertThat(engineer.show(botched.path("key").asString()).path("sql").asString())
                .contains("nullif");

        String discount = "kilos * rate - if(kilos > 3, 5, 0)";
        String trial =
                night(engineer, "", "tuesday", discount, tuesday).path("key").asString();
        JsonNode tried = engineer.show(trial);
        assertThat(tried.path("sql").asString()).contains(discount);
        assertThat(tried.at("/tables/bills").asInt()).isEqualTo(4);
        assertThat(tried.path("inputs")).hasSize(2);
        assertThat(tried.path("warnings").toString()).contains("not real");
        assertThat(tried.path("not_recorded")).isEmpty();
        requireTheDiscount(engineer.diff("tuesday", trial));

        assertThat(night(engineer, "fix", "tuesday", discount, tuesday)
                        .path("error")
                        .asString())
                .contains("needs the role operator");
        assertThat(table(night(deskOf(operatorsToken, overHttp), "fix", "tuesday", discount, tuesday), "bills"))
                .containsExactly("4,10,INV-8", "5,20,INV-9", "6,30,INV-10", "7,35,INV-11");

        cluster.close();
        cluster.start();
        Desk operator = deskOf(operatorsToken, overHttp);
        assertThat(operator.diff(trial, "fix").path("equal").asBoolean()).isTrue();
        requireTheDiscount(operator.diff("tuesday", "fix"));
        Desk auditor = deskOf(auditorsToken, overHttp);
        JsonNode first = auditor.show("tuesday");
        assertThat(first.path("submitted_by").asString()).isEqualTo("engineer");
        assertThat(first.path("replaced_by").asString()).isEqualTo("fix");
        assertThat(first.at("/series/INV/first").asInt()).isEqualTo(4);
        JsonNode fix = auditor.show("fix");
        assertThat(fix.path("submitted_by").asString()).isEqualTo("operator");
        assertThat(fix.path("sql").asString()).isEqualTo(BILLS.formatted(discount));
        assertThat(fix.at("/mounts/rates").asString()).endsWith("finance");
        assertThat(fix.path("inputs")).hasSize(2).isEqualTo(first.path("inputs"));

        Desk leaver = deskOf(engineersToken, overHttp);
        assertThat(leaver.isLetIn()).isTrue();
        operator.revokeToken("engineer");
        assertThat(leaver.isLetIn()).isFalse();
        assertThat(auditor.isLetIn()).isTrue();
    }

    @Test
    void theManualsTaskForAnOrchestratorBillsOnceHoweverOftenItIsRetried() throws IOException {
        String python = Tool.PYTHON.require().toString();
        String token = deskOf(new LocalCluster(cluster.dir()).credentials().token(), true)
                .createToken("nightly", "submitter");
        String script = Manual.blocks("docs/api.md", "python").getFirst() + "import sys\nprint(settle(*sys.argv[1:]))";
        Map<String, String> environment = Map.of(
                "COORDINATOR",
                "http://" + cluster.coordinator(false),
                "RECKON_CREDENTIALS",
                credentialsOf(token).toString());
        Path memo = Files.writeString(credentialsOf(token).resolve("last-seen.json"), "{}");
        Function<String, Reckon.Result> task = sql -> {
            ProcessBuilder process = new ProcessBuilder(
                    python,
                    "-c",
                    script,
                    cluster.pipeline(sql).toString(),
                    cluster.input().resolve("monday").toString(),
                    "2027-01-04",
                    memo.toString());
            process.environment().putAll(environment);
            return Reckon.call(process);
        };

        assertThat(task.apply(BILLS.formatted("kilos")).expect(1).err()).contains("No file matches 'rates/");
        cluster.writeInput("monday/rates/rates.parquet", "SELECT 10 AS rate");
        assertThat(task.apply(BILLS.formatted("-kilos")).expect(1).err()).contains("found 3 rows");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(task.apply(BILLS.formatted("kilos")).expect(0).out()).endsWith("night-2027-01-04\n");
        }
        assertThat(memo).hasContent("{\"INV\": 3}");
        assertThat(cluster.status().at("/series/INV").asInt()).isEqualTo(3);
    }

    private static void requireTheDiscount(JsonNode differences) {
        assertThat(differences.at("/tables/0/left_out").toString()).isEqualTo("[\"invoice\"]");
        assertThat(DifferencesTest.rowsOf(differences.at("/tables/0")))
                .containsExactly("1 [\"7\",\"35\"]", "-1 [\"7\",\"40\"]");
    }

    private JsonNode night(Desk desk, String key, String day, String cents, Optional<String> replaces)
            throws IOException {
        return desk.run(
                key,
                cluster.pipeline(BILLS.formatted(cents)),
                cluster.input().resolve(day),
                cluster.input().resolve("finance"),
                replaces);
    }

    private Desk deskOf(String token, boolean overHttp) throws IOException {
        String address = cluster.coordinator(false);
        return overHttp
                ? new Desk.OverHttp(new Http(address, token))
                : new Desk.AtTheCommands(address, credentialsOf(token));
    }

    private Path credentialsOf(String token) throws IOException {
        Path credentials = Files.createTempDirectory(folder, "credentials");
        Files.writeString(credentials.resolve("token"), token);
        Files.copy(cluster.dir().resolve("credentials/ca.pem"), credentials.resolve("ca.pem"));
        return credentials;
    }
}
