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

/** The input of a run that waits, without a plan, for a table that nobody has published yet. */
@ExtendWith(Office.Opener.class)
class UnplannedInputTest {
    private static final String NIGHT = """
            CREATE TABLE $own_billed AS FROM 'in*.parquet';
            CREATE UNIQUE INDEX $own ON $own_billed (id);
            """;
    private static final String ENDLESS =
            "CREATE TABLE $own_slow AS SELECT max(hash(range)) AS n FROM range(1000000000000000);";
    private static final String READER = """
            CREATE TABLE unbilled AS FROM 'in*.parquet' ANTI JOIN 'published/$own-night/$own_billed/*.parquet' USING (id)""";

    private final Office office;

    UnplannedInputTest(Office office) {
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

    private CompletableFuture<JsonNode> submitUntil(String state, String name, String sql) {
        var run = CompletableFuture.supplyAsync(() -> office.submit(name, sql), Thread.ofVirtual()::start);
        Wait.until(
                name + " is " + state,
                () -> office.status(office.key(name))
                        .filter(shown -> !shown.path("run_id").asString("").isEmpty()
                                && shown.path("state").asString().equals(state))
                        .isPresent());
        return run;
    }
}
