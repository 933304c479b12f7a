package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.faults.Wait;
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

    private static final String FEE = "SELECT 1::BIGINT AS id, 5 AS fee";
    private static final String FEES = """
            CREATE TABLE total AS SELECT sum(fee) AS fee
            FROM 'published/$own-night/$own_billed/*.parquet' JOIN read_parquet('fees/*/*.parquet') USING (id)
            WHERE day >= 9""";

    private final Office office;

    UnplannedRunsTest(Office office) {
        this.office = office;
    }

    @Test
    void aFileThatComesAfterItsAdmissionIsLeftOut() {
        JsonNode reader = behindTheFirstNight(READER, () -> office.write("in-late.parquet", "SELECT 7::BIGINT AS id"));

        assertThat(RunningCluster.table(reader, "unbilled")).isEmpty();
    }

    @Test
    void alsoUnderAPathThatAMacroGivesAfterTheStatementThatWaits() {
        office.write("fees/a.csv", "SELECT 1 AS id, 5 AS fee");
        String sql = """
                CREATE VIEW billed AS FROM claimed('$own');
                CREATE MACRO later() AS TABLE FROM billed;
                CREATE MACRO under(folder) AS folder || '/*.csv';
                CREATE MACRO fees() AS TABLE FROM read_csv(under('fees'), store_rejects = true);
                CREATE TABLE total AS SELECT sum(fee) AS fee FROM fees() JOIN later() USING (id);
                """;

        JsonNode reader = behindTheFirstNight(sql, () -> office.write("fees/b.csv", "SELECT 2 AS id, 70 AS fee"));

        assertThat(RunningCluster.table(reader, "total")).containsExactly("5");
    }

    @Test
    void aFileThatChangesMeanwhileFailsIt() {
        office.write("fees/day=10/a.parquet", FEE);

        JsonNode reader = behindTheFirstNight(
                FEES, () -> office.write("fees/day=10/a.parquet", "SELECT 1::BIGINT AS id, 6 AS fee"));

        assertThat(reader.path("error").asString("")).contains("fees/day=10/a.parquet has changed or gone");
    }

    @Test
    void soDoesAWantedFolderThatGoes() {
        office.write("fees/day=1/a.parquet", FEE);
        office.write("fees/day=10/a.parquet", FEE);
        office.write("fees/day=11/a.parquet", FEE);

        JsonNode reader = behindTheFirstNight(FEES, () -> office.remove("fees/day=11"));

        assertThat(reader.path("error").asString("")).contains("fees/day=11/a.parquet has changed or gone");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 11})
    void andAListedOneThatHadNotComeUnlessItIsRuledOut(int day) throws IOException {
        office.write("fees/day=10/a.parquet", FEE);
        String listed = "fees/day=" + day + "/a.parquet";
        Files.writeString(office.input.resolve("SHA256SUMS"), "0".repeat(64) + "  " + listed + "\n");

        JsonNode reader = behindTheFirstNight(FEES, () -> office.write(listed, FEE));

        if (day == 1) {
            assertThat(RunningCluster.table(reader, "total")).containsExactly("5");
        } else {
            assertThat(reader.path("error").asString("")).contains(listed + " was missing");
        }
    }

    @Test
    void foldersThatItRulesOutOrThatComeLaterHaveNoSay() throws IOException {
        for (int day : List.of(1, 2, 3, 10)) {
            office.write("fees/day=" + day + "/a.parquet", FEE);
        }
        Files.writeString(office.input.resolve("fees/day=1/a.parquet"), "PAR1, and cut short");

        JsonNode reader = behindTheFirstNight(FEES, () -> {
            office.remove("fees/day=2");
            office.write("fees/day=3/a.parquet", "SELECT 2::BIGINT AS id, 600 AS fee");
            office.write("fees/day=11/a.parquet", "SELECT 2::BIGINT AS id, 70 AS fee");
            office.write("fees/day=unknown/a.parquet", FEE);
        });

        assertThat(RunningCluster.table(reader, "total")).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 11})
    void aFolderThatCannotBeListedMattersOnlyIfItIsWanted(int written) throws IOException {
        for (int day : List.of(1, written, 10)) {
            office.write("fees/day=" + day + "/a.parquet", FEE);
        }
        Files.createSymbolicLink(office.input.resolve("fees/day=1/b.parquet"), Path.of("archived"));
        Path unfinished = office.write(
                "fees/day=" + written + "/part-0-tid-77-c000.parquet", "SELECT 2::BIGINT AS id, 70 AS fee");
        Files.createFile(unfinished.resolveSibling("_started_77"));

        JsonNode reader = behindTheFirstNight(FEES, () -> {});

        if (written < 9) {
            assertThat(RunningCluster.table(reader, "total")).containsExactly("5");
        } else {
            assertThat(reader.path("error").asString("")).contains("fees/day=11 could not be listed");
        }
    }

    @Test
    void aRepeatWithAnotherFileDoesNotJoinIt() {
        office.write("fees/day=10/a.parquet", FEE);

        var _ = behindTheFirstNight(FEES, () -> {
            office.write("fees/day=10/b.parquet", "SELECT 2::BIGINT AS id, 70 AS fee");
            assertThat(repeat().get(30, TimeUnit.SECONDS).err())
                    .contains("cannot be compared", "fees/day=10/b.parquet");
        });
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(Fee) FROM %s",
                "SELECT sum(b.fee) FROM %s b",
                "SELECT sum(fee) FROM %s JOIN (SELECT 5 AS fee) USING (fee)",
                "SELECT sum(parts.fuel) FROM %s"
            })
    void alsoForAColumnOrAField(String report) {
        JsonNode reader = behindTheFirstNightWithFees(report, "queued");

        assertThat(RunningCluster.table(reader, "fees")).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(fees) FROM %s",
                "SELECT sum(idd) FROM %s",
                "SELECT id, count(*) FROM %s",
                "SELECT sum(id::VARCHAR) FROM %s"
            })
    void butAMistakeIsRefusedAtOnce(String report) {
        JsonNode reader = behindTheFirstNightWithFees(report, "failed");

        assertThat(reader.path("error").asString("")).containsAnyOf("column", "No function matches");
    }

    private JsonNode behindTheFirstNightWithFees(String report, String state) {
        office.write("in.parquet", "SELECT 1::BIGINT AS id, {'toll': 1} AS parts, 1::BIGINT AS kg");
        office.publish("first", NIGHT);
        office.write(
                "in.parquet", "SELECT 3::BIGINT AS id, {'toll': 1, 'fuel': 5} AS parts, 1::INTEGER AS kg, 5 AS fee");
        String nights = "read_parquet('published/$own-*/$own_billed/*.parquet', union_by_name = true)";
        CompletableFuture<JsonNode> reader;
        try {
            var _ = submitUntil("running", "slow", NIGHT + ENDLESS);
            var _ = submitUntil("queued", "second", NIGHT);
            reader = submitUntil(state, "reader", "CREATE TABLE fees AS " + report.formatted(nights));
        } finally {
            office.call(List.of("cancel", office.key("slow")));
        }
        Wait.until("the second night has ended", () -> stateOf("second").equals("published"));
        return reader.join();
    }

    private Future<Reckon.Result> repeat() {
        var repeat = new FutureTask<>(() -> office.run("reader", FEES));
        Thread.ofVirtual().start(repeat);
        return repeat;
    }

    private JsonNode behindTheFirstNight(String sql, Executable meanwhile) {
        office.write("in.parquet", "FROM range(3) t(id)");
        CompletableFuture<JsonNode> reader;
        try {
            var _ = submitUntil("running", "slow", NIGHT + ENDLESS);
            var _ = submitUntil("queued", "night", NIGHT);
            reader = submitUntil("queued", "reader", sql);
            assertDoesNotThrow(meanwhile);
        } finally {
            office.call(List.of("cancel", office.key("slow")));
        }
        return reader.join();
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
