package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static reckon.acceptance.lake.LakeTest.LAKE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.Installation;

/** What Spark and pyiceberg read through the catalog is compared with the files of the runs that should be there. */
abstract class ServedNightsCases {
    private final Readers readers = LAKE.readers;

    @ParameterizedTest
    @ValueSource(strings = {"folder", "bucket"})
    void allSevenTablesFollowAReplacementARetirementAndAnAddedColumn(String catalog) throws IOException {
        Lakehouse house = LAKE.named(catalog);
        String sql = Files.readString(Installation.home().resolve("examples/settlement/settlement.sql"));
        String wider = sql.replace("c.customer_id, c.name,", "c.customer_id, c.vat_rate, c.name,");
        assertThat(wider).isNotEqualTo(sql);
        settle(house, "night-4", sql, 4, 4);
        house.call("namespace", "create", "billing", "night-*").expect(0);
        settle(house, "night-5", sql, 5, 5);
        String before = readers.call("pinned", catalog, "billing").getFirst();
        settle(house, "night-6", sql, 6, 6);
        settle(house, "fix 100%/ü", wider, 5, 7, "--replaces", "night-5");
        house.publish("report", "CREATE TABLE invoices AS SELECT 'of no night' AS entity");

        List<String> earlier = readers.call(
                "files", house.filesOf(List.of("night-4", "night-5")).get("journal"));
        assertBothRead(catalog, before, "journal", earlier);
        assertBothRead(catalog, "billing@after-night-5", "journal", earlier);
        assertThat(readers.spark("FROM " + catalog + ".billing.journal VERSION AS OF 'after-night-5'"))
                .isEqualTo(earlier);
        assertThat(readers.call("scan", catalog, "billing.journal", "true", "after-night-5"))
                .isEqualTo(earlier);

        house.call("retire", "night-4", "--forget").expect(0);
        Map<String, Map<String, String>> files = house.filesOf(List.of("fix 100%/ü", "night-6"));
        assertThat(files).hasSize(7).hasSameSizeAs(readers.spark("SHOW TABLES IN " + catalog + ".billing"));
        files.forEach((table, own) -> assertBothRead(catalog, "billing", table, readers.call("files", own)));
        assertThatThrownBy(() -> readers.pyiceberg(catalog, before + ".journal", "true"))
                .hasMessageContaining("expired");
        assertThat(readers.spark("FROM " + catalog + ".billing.journal.snapshots"))
                .hasSize(1);
    }

    private static void settle(Lakehouse house, String key, String sql, int day, int seed, Object... options) {
        Path input = LAKE.scratch.resolve("night-" + seed);
        if (!Files.exists(input)) {
            Reckon.call("generate", input, "--events=2e4", "--seed", seed, "--day=2027-01-0" + day)
                    .expect(0);
        }
        house.run(
                        key,
                        sql,
                        input,
                        Stream.concat(Stream.of("--set=day=2027-01-0" + day, "--again"), Stream.of(options))
                                .toArray())
                .expect(0);
    }

    private void assertBothRead(String catalog, String namespace, String table, List<String> rows) {
        assertThat(rows).isNotEmpty();
        assertThat(readers.spark("FROM %s.`%s`.`%s`".formatted(catalog, namespace, table)))
                .isEqualTo(rows);
        assertThat(readers.pyiceberg(catalog, namespace + "." + table, "true")).isEqualTo(rows);
    }

    /** The two reads stand for one query, which loads its tables one after the other. */
    @Test
    void tablesThatAreLoadedAroundANightAgree() {
        String night = "CREATE TABLE heads AS SELECT %1$d AS n; CREATE TABLE lines AS SELECT %1$d AS n";
        LAKE.folder.publish("half-1", night.formatted(1));
        LAKE.folder.call("namespace", "create", "halves", "half-*").expect(0);
        String pinned = readers.call("pinned", "folder", "halves").getFirst();
        List<String> heads = readers.pyiceberg("folder", "halves.heads", "true");
        LAKE.folder.publish("half-2", night.formatted(2));

        assertThat(readers.pyiceberg("folder", pinned + ".lines", "true")).isEqualTo(heads);
        List<String> lines = readers.pyiceberg("folder", "halves.lines", "true");
        ExpectedToFail.because(
                "no request says which query it belongs to",
                () -> assertThat(lines).isEqualTo(heads));
    }

    @Test
    void sparkReadsAColumnThatIcebergReserves() {
        List<String> names = List.of(
                "_file", "_pos", "_deleted", "_spec_id", "_partition", "_row_id", "_last_updated_sequence_number");
        LAKE.folder.publish("reserved", "CREATE TABLE t AS SELECT 1 AS n, 7 AS " + String.join(", 7 AS ", names));
        LAKE.folder.call("namespace", "create", "reserved", "reserved").expect(0);
        assertThat(readers.spark("SELECT n FROM folder.reserved.t")).containsExactly("{\"n\": 1}");
        String row = readers.pyiceberg("folder", "reserved.t", "true").getFirst();
        for (String name : names) {
            assertThat(row).contains('"' + name + "\": 7");
            for (String query : List.of(
                    "SELECT %s - 6 AS n FROM folder.reserved.t", "SELECT n FROM folder.reserved.t WHERE %s = 7")) {
                List<String> rows = new ArrayList<>();
                Throwable failure = catchThrowable(() -> rows.addAll(readers.spark(query.formatted(name))));
                assertThat(failure == null ? rows.toString() : failure.getMessage())
                        .containsAnyOf("[{\"n\": 1}]", "names reserved", "multiple fields for name");
                ExpectedToFail.because(
                        "Spark refuses " + name, () -> assertThat(failure).isNull());
            }
        }
    }

    @Test
    void anIncrementalReadFailsRatherThanSkipAReplacement() {
        LAKE.folder.publish("day-1", "CREATE TABLE t AS SELECT 1 AS n");
        String first = snapshotOf(LAKE.folder
                .call("namespace", "create", "days", "day-*")
                .json()
                .path("pinned")
                .asString());
        LAKE.folder.publish("day-2", "CREATE TABLE t AS SELECT 2 AS n");
        assertThat(readers.call("appended", "folder.days.t", first))
                .containsExactly("{\"n\": 2, \"run_key\": \"day-2\"}");

        LAKE.folder.publish("second", "CREATE TABLE t AS SELECT 20 AS n", "--replaces", "day-2");
        assertThatThrownBy(() -> readers.call("appended", "folder.days.t", first))
                .hasMessageContaining("not a parent ancestor");
        String replaced = snapshotOf(readers.call("pinned", "folder", "days").getFirst());
        LAKE.folder.publish("day-3", "CREATE TABLE t AS SELECT 3 AS n");
        assertThat(readers.call("appended", "folder.days.t", replaced))
                .containsExactly("{\"n\": 3, \"run_key\": \"day-3\"}");
        assertThat(readers.spark("SELECT count(*) AS c, sum(n) AS s FROM folder.days.t"))
                .containsExactly("{\"c\": 3, \"s\": 24}");
        assertThat(readers.call("changes", "folder.days.t.changes", Map.of()))
                .containsExactly("day-1", "day-3", "second");

        LAKE.folder.call("namespace", "drop", "days").expect(0);
        LAKE.folder.call("namespace", "create", "days", "day-*").expect(0);
        assertThatThrownBy(() -> readers.call("changes", "folder.days.t.changes", Map.of("start-timestamp", replaced)))
                .hasMessageContaining("Cannot find snapshot older than");
    }

    private static String snapshotOf(String pinned) {
        return pinned.substring(pinned.indexOf('@') + 1);
    }

    @Test
    void aReaderCanChangeNothing() {
        LAKE.folder.publish(
                "kept",
                "CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE none AS FROM t WHERE n > 1;"
                        + " CREATE TABLE \"a b-ü\" AS FROM t; CREATE UNIQUE INDEX kept_numbers ON t (n)");
        LAKE.folder.call("namespace", "create", "kept", "kept").expect(0);
        for (String write : List.of(
                "INSERT INTO folder.kept.t VALUES (2, 'kept')",
                "DELETE FROM folder.kept.t WHERE run_key = 'kept'",
                "DROP TABLE folder.kept.t PURGE",
                "CALL folder.system.remove_orphan_files('kept.t')",
                "CALL folder.system.expire_snapshots('kept.t')")) {
            assertThatThrownBy(() -> readers.spark(write))
                    .message()
                    .containsAnyOf("/dev/null", "does not support endpoint", "GC is disabled");
        }
        assertBothRead("folder", "kept", "t", List.of("{\"n\": 1, \"run_key\": \"kept\"}"));
        assertThat(readers.spark("SHOW TABLES IN folder.kept"))
                .as("without the claims")
                .hasSize(3);
        assertBothRead("folder", "kept", "a b-ü", readers.spark("FROM folder.kept.t"));
        assertThat(readers.spark("SELECT n FROM folder.kept.none")).isEmpty();
        assertThat(readers.pyiceberg("folder", "kept.none", "n > 0")).isEmpty();

        LAKE.folder.call("namespace", "drop", "kept").expect(0);
        assertThatThrownBy(() -> readers.spark("FROM folder.kept.t")).hasMessageContaining("TABLE_OR_VIEW_NOT_FOUND");
        LAKE.folder.call("namespace", "drop", "kept").expect(2);
        LAKE.folder.call("output", "kept").expect(0);
    }
}
