package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.Json;
import tools.jackson.databind.JsonNode;

/** A night reads only as much of the history as it needs. What is taken away here shows that it does without. */
@ExtendWith(Office.Opener.class)
class LongHistoryTest {
    private static final String CLAIMING =
            "CREATE TABLE billed AS FROM 'in.parquet'; CREATE UNIQUE INDEX $own ON billed (k, leg);";
    private static final String CLAIMS = "claimed('$own')";

    /** {@code c} is either the claims or a table of the same rows. */
    private static final List<String> JOINS = List.of(
            "t ANTI JOIN c USING (k, leg)",
            "t ANTI JOIN c USING (k)",
            "t SEMI JOIN c USING (k)",
            "(SELECT t.*, c.leg AS other FROM t JOIN c USING (k))",
            "(SELECT t.*, c.k AS other FROM c JOIN t ON c.k = t.k AND c.leg < t.leg)",
            "(SELECT t.*, c.k AS found, c.leg AS other FROM t LEFT JOIN c ON c.k = t.k)",
            "t WHERE k NOT IN (SELECT k FROM c)",
            "(SELECT *, k IN (SELECT k FROM c) AS found FROM t)",
            "t WHERE NOT EXISTS (FROM c WHERE c.k = t.k AND c.leg = t.leg)",
            "t ANTI JOIN (FROM c WHERE k % 4 = 0) USING (k)",
            "t ANTI JOIN c ON c.k = t.k AND c.k > 5 * t.leg");

    @Test
    void everyKindOfJoinLooksUpOnlyTheClaimsThatCouldMatch(Office office) throws IOException {
        office.write("in.parquet", "SELECT CAST(-1 - i AS INTEGER) AS k, 0 AS leg FROM range(10) r(i)");
        JsonNode old = office.publish("old", CLAIMING);
        office.write(
                "in.parquet",
                "SELECT CAST(2 * i AS INTEGER) AS k, leg FROM range(20000) r(i), (VALUES (0), (1)) l(leg)");
        office.publish("recent", CLAIMING);
        lose(office, old);

        office.write("t.parquet", "SELECT nullif(i * 7, 14) AS k, CAST(i % 3 AS INTEGER) AS leg FROM range(9000) r(i)");
        String differences = IntStream.range(0, JOINS.size())
                .mapToObj(i -> """
                        CREATE VIEW found_%1$d AS WITH c AS NOT MATERIALIZED (FROM %2$s) FROM %3$s;
                        CREATE VIEW right_%1$d AS WITH c AS (FROM 'in.parquet') FROM %3$s;
                        (FROM found_%1$d EXCEPT ALL FROM right_%1$d) UNION ALL (FROM right_%1$d EXCEPT ALL FROM found_%1$d);
                        """.formatted(i, CLAIMS, JOINS.get(i)))
                .collect(Collectors.joining());
        office.publish("joins", "CREATE TABLE t AS FROM 't.parquet';" + differences);

        office.write("in.parquet", "SELECT -3 AS k, 1 AS leg UNION SELECT -20, 0");
        assertThat(office.submit("needy", CLAIMING).path("error").asString())
                .contains("The claims of run '" + office.key("old"), "index forget");
    }

    private static void lose(Office office, JsonNode run) throws IOException {
        JsonNode manifest = Json.TEXT.readTree(Path.of(run.path("output").asString(), "_run.json"));
        String folder = manifest.at("/receipt/profile/indexes/claims/0/folder").asString();
        FileUtils.forceDelete(
                Path.of(office.warehouse(), ".reckon/claims", folder).toFile());
    }

    @Test
    void keysInManyRangesAreFoundAndClaimedOnce(Office office) {
        String sql = """
                CREATE TEMP TABLE billed AS FROM '*.parquet' ANTI JOIN claimed('$own') USING (k);
                CREATE UNIQUE INDEX $own ON billed (k);
                CREATE TABLE newly_claimed AS SELECT count(*) FROM billed;
                """;
        office.write("in.parquet", "SELECT 'S' || (10000000 + hash(i) % 2 + 2 * i) AS k FROM range(2100000) r(i)");
        office.publish("first", sql);
        office.write(
                "in.parquet", "SELECT 'S' || (10000000 + hash(i) % 2 + 2 * i) AS k FROM range(1000000, 2600000) r(i)");
        assertThat(RunningCluster.table(office.publish("next", sql), "newly_claimed"))
                .containsExactly("500000");
        office.write(
                "in.parquet", "SELECT 'S' || (10000000 + hash(i) % 2 + 2 * i) AS k FROM range(2590000, 3000000) r(i)");
        assertThat(RunningCluster.table(office.publish("few-are-late", sql), "newly_claimed"))
                .containsExactly("400000");
        assertThat(office.refusal("whole", sql.replaceFirst("ANTI.*;", ";")))
                .contains("410000 key(s) are already claimed", office.key("next"));
    }

    @Test
    void aRunThatTheFilterRulesOutIsNotOpened(Office office) throws IOException {
        String night =
                "CREATE TABLE t AS SELECT DATE '2027-01-01' + %d AS day, 'dock %1$d' AS dock, %s AS n FROM range(3);";
        JsonNode old = office.publish("night-1", night.formatted(1, "CAST(1 AS BIGINT)"));
        office.publish("night-2", night.formatted(2, "CAST(2 AS BIGINT)"));
        office.publish("night-3", night.formatted(3, "3"));
        Files.delete(Path.of(old.path("output").asString(), "_run.json"));

        String reader =
                "CREATE TABLE total AS SELECT sum(n), any_value(typeof(n)) FROM 'published/$own-night-*/t/*.parquet' WHERE %s;";
        List<String> filters = List.of(
                "day > DATE '2027-01-05' - INTERVAL 2 DAY",
                "dock = 'dock 3' OR n > 7",
                "n BETWEEN 3 AND 9 AND n % 2 = 1");
        for (String filter : filters) {
            JsonNode run = office.publish("reader-" + filters.indexOf(filter), reader.formatted(filter));
            assertThat(RunningCluster.table(run, "total"))
                    .singleElement()
                    .asString()
                    .matches("9, ?BIGINT");
        }
        assertThat(office.submit("all", reader.formatted("n < 3")).path("error").asString())
                .contains(office.key("night-1"), "is missing");
    }
}
