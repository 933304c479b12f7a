package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.faults.Wait;
import reckon.acceptance.known.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Runs that wait, without a plan, for something that nobody has published yet. */
@ExtendWith(Office.Opener.class)
class UnplannedRunsTest {
    private static final String NIGHT = """
            CREATE TABLE $own_billed AS FROM 'in*.parquet';
            CREATE UNIQUE INDEX $own ON $own_billed (id);
            """;
    private static final String ENDLESS =
            "CREATE TABLE $own_slow AS SELECT max(hash(range)) AS n FROM range(1000000000000000);";
    private static final String READER = """
            CREATE TABLE unbilled AS FROM 'in*.parquet' ANTI JOIN 'published/$own-night/$own_billed/*.parquet' USING (id)""";

    private final Office office;

    UnplannedRunsTest(Office office) {
        this.office = office;
    }

    @Test
    void aFileThatComesAfterItsAdmissionIsLeftOut() {
        office.write("in.parquet", "FROM range(3) t(id)");
        CompletableFuture<JsonNode> reader;
        try {
            var _ = submitUntil("running", "slow", NIGHT + ENDLESS);
            var _ = submitUntil("queued", "night", NIGHT);
            reader = submitUntil("queued", "reader", READER);
            office.write("in-late.parquet", "SELECT 7::BIGINT AS id");
        } finally {
            office.call(List.of("cancel", office.key("slow")));
        }

        List<String> unbilled = RunningCluster.table(reader.join(), "unbilled");
        assertThat(unbilled).isSubsetOf("7");
        ExpectedToFail.because(
                "its input is listed only at its turn",
                () -> assertThat(unbilled).isEmpty());
    }

    @Test
    void aReaderWaitsForWhatAnOpenRunIsTheFirstToBring() {
        office.write("in.parquet", "FROM range(3) t(id)");
        String month = """
                CREATE TABLE $own_month AS SELECT id * 2 AS id FROM 'published/$own-night/$own_billed/*.parquet';
                CREATE UNIQUE INDEX $own_monthly ON $own_month (id);
                """;
        CompletableFuture<JsonNode> reader;
        try {
            var _ = submitUntil("running", "slow", NIGHT + ENDLESS);
            var _ = submitUntil("queued", "night", NIGHT);
            var _ = submitUntil("queued", "month", month);
            reader = submitUntil("queued", "reader", "CREATE TABLE seen AS FROM claimed('$own_monthly')");
        } finally {
            office.call(List.of("cancel", office.key("slow")));
        }

        assertThat(RunningCluster.table(reader.join(), "seen")).containsExactlyInAnyOrder("0", "2", "4");
    }

    @Test
    void alsoForAColumn() {
        office.write("in.parquet", "FROM range(3) t(id)");
        office.publish("first", NIGHT);
        office.write("in.parquet", "SELECT 3::BIGINT AS id, 5 AS fee");
        String fees = """
                CREATE TABLE fees AS SELECT sum(fee) AS fee
                FROM read_parquet('published/$own-*/$own_billed/*.parquet', union_by_name = true)""";
        try {
            var _ = submitUntil("running", "slow", NIGHT + ENDLESS);
            var _ = start("reader", fees);
            ExpectedToFail.because(
                    "only a table or an index is waited for, and not a column",
                    () -> assertThat(stateOf("reader")).isEqualTo("queued"));
        } finally {
            office.call(List.of("cancel", office.key("slow")));
        }
        office.publish("second", NIGHT);
        assertThat(RunningCluster.table(office.publish("later", fees), "fees")).containsExactly("5");
    }

    private CompletableFuture<JsonNode> submitUntil(String state, String name, String sql) {
        var run = start(name, sql);
        Wait.until(name + " is " + state, () -> List.of(state, "failed").contains(stateOf(name)));
        assertThat(stateOf(name))
                .as(() -> office.status(office.key(name)).toString())
                .isEqualTo(state);
        return run;
    }

    /** Returns once it is admitted or refused. */
    private CompletableFuture<JsonNode> start(String name, String sql) {
        var run = CompletableFuture.supplyAsync(() -> office.submit(name, sql), Thread.ofVirtual()::start);
        Wait.until(
                name + " is admitted or refused",
                () -> office.status(office.key(name))
                        .filter(shown -> !shown.path("run_id").asString("").isEmpty() || shown.hasNonNull("error"))
                        .isPresent());
        return run;
    }

    private String stateOf(String name) {
        return office.status(office.key(name)).orElseThrow().path("state").asString();
    }
}
