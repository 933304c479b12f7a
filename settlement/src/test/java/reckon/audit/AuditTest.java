package reckon.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.example.Night;
import reckon.example.NightWriter;
import reckon.example.NightWriter.Format;
import reckon.example.Settlement;
import reckon.plan.published.Receipt.Numbers;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.reference.ReferenceRun;

class AuditTest {
    private static final Night NIGHT = new Night(200_000, 1, LocalDate.parse(Night.USUAL_DAY));
    private static final int SHARDS = 3;

    @TempDir
    static Path folder;

    @BeforeAll
    static void settleTheNightBothWays() throws IOException {
        NightWriter.write(NIGHT, folder.resolve("input"), Format.PARQUET, NightWriter.Share.WHOLE);
        reference(false, Map.of(), "main");
        reference(true, Map.of(), "hard");
        expect(false, 6, 5, "main-facts");
        expect(true, SHARDS, 2, "hard-facts");
    }

    @Test
    void agreesWithTheReferenceOnBothNightsAndTellsThemApart() throws IOException {
        assertThat(wrong("main-facts", tablesIn("main"))).isEmpty();
        assertThat(wrong("hard-facts", tablesIn("hard"))).isEmpty();
        assertThat(wrong("main-facts", tablesIn("hard"))).contains("invoice_lines: checksum");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            invoice_lines      | DELETE FROM t WHERE rowid = 7 | events: billed, credited, in suspense or superseded
            invoice_lines      | INSERT INTO t FROM t LIMIT 1 | invoice_lines: rows
            invoice_lines      | UPDATE t SET amount = amount + 0.01 WHERE rowid = 7 | invoice_lines: checksum
            invoice_lines      | UPDATE t SET line_no = line_no + 1 WHERE line_no > 100 | invoice_lines: checksum of line numbers
            invoice_lines      | UPDATE t SET line_no = 41 - line_no WHERE line_no IN (20, 21) | invoice_lines: lines out of order
            suspense           | DELETE FROM t WHERE rowid = 7 | events: billed, credited, in suspense or superseded
            suspense           | UPDATE t SET customer_id = NULL WHERE rowid = 7 | suspense: checksum
            invoices           | UPDATE t SET name = lower(name) WHERE rowid = 7 | invoices: checksum
            invoices           | UPDATE t SET invoice_no = invoice_no + 1 WHERE invoice_no > 5 | series: with a gap, a repeat or a wrong start
            credit_notes       | UPDATE t SET credit_note_no = 1 WHERE credit_note_no = 2 | series: with a gap, a repeat or a wrong start
            carrier_statements | UPDATE t SET statement_no = 3 - statement_no WHERE statement_no < 3 | carrier_statements: checksum
            depot_scorecard    | UPDATE t SET damage_rank = 2 WHERE damage_rank = 1 | depot_scorecard: checksum
            journal            | DELETE FROM t WHERE entry_no = 7 | series: with a gap, a repeat or a wrong start
            """)
    void catchesAPlantedFault(String table, String change, String finding) throws Exception {
        assertThat(wrong("main-facts", changed(table, change, "0"))).contains(finding);
    }

    @Test
    void followsAnInvoiceFromShardToShard() throws Exception {
        String swap = "UPDATE t SET line_no = 41 - line_no WHERE line_no IN (20, 21)"
                + " AND (entity, invoice_no) = (SELECT min((entity, invoice_no)) FROM t WHERE line_no = 21)";
        assertThat(wrong("main-facts", changed("invoice_lines", "FROM t", "line_no % 3")))
                .isEmpty();
        assertThat(wrong("main-facts", changed("invoice_lines", swap, "line_no % 3")))
                .containsExactly("invoice_lines: lines out of order");
    }

    @Test
    void refusesAColumnOfAnotherType() throws Exception {
        AuditedRun run = changed("journal", "ALTER TABLE t ALTER amount TYPE DOUBLE", "0");
        assertThatThrownBy(() -> wrong("main-facts", run)).hasMessageContaining("[amount, DOUBLE]");
    }

    @Test
    void judgesALaterRunByTheNumbersThatItDrew() throws Exception {
        Map<String, Long> last = Map.of("INV-E01", 41L, "CRN-E01", 7L, "STM", 1000L, "JRN", 99L);
        reference(false, last, "later");
        SortedMap<String, Numbers> drawn = new TreeMap<>();
        try (Database database = new Database(shard(0, 1, "unused"), List.of(folder))) {
            String journal = Database.reading(List.of(folder.resolve("later/journal/reference.parquet")));
            for (List<String> row : database.rows("SELECT series, min(document_no), max(document_no) " + journal
                    + " GROUP BY series UNION ALL SELECT 'JRN', min(entry_no), max(entry_no) " + journal)) {
                drawn.put(row.get(0), new Numbers(Long.parseLong(row.get(1)), Long.parseLong(row.get(2)), false));
            }
        }
        List<AuditedRun.File> files = tablesIn("later").files();
        assertThat(wrong("main-facts", new AuditedRun("right", "1", files, drawn)))
                .isEmpty();

        drawn.compute("STM", (_, right) -> new Numbers(1001, right.last() + 1, false));
        assertThat(wrong("main-facts", new AuditedRun("long", "2", files, drawn)))
                .containsExactly("series: that end elsewhere than the run says");
        drawn.compute("STM", (_, right) -> new Numbers(1000, right.last() - 2, false));
        assertThat(wrong("main-facts", new AuditedRun("early", "3", files, drawn)))
                .contains("series: with a gap, a repeat or a wrong start");
    }

    @Test
    void needsNoInput() throws IOException {
        var _ = Meeting.inParallel(IntStream.range(0, SHARDS).boxed().toList(), index -> {
            new Expectation(NIGHT, null, false, 2).compute(shard(index, SHARDS, "generated"));
            return index;
        });
        assertThat(wrong("generated", tablesIn("main"))).isEmpty();
    }

    @Test
    void comparesTheSeriesThatTheClientPrinted() {
        AuditedRun run = new AuditedRun("run", "1", List.of(), new TreeMap<>(Map.of("STM", new Numbers(5, 9, false))));
        String printed = "{\"series\": {\"STM\": {\"first\": 5, \"last\": 9, \"new\": false}}}";
        assertThat(run.comparedWith(printed).holds()).isTrue();
        assertThat(run.comparedWith(printed.replace('5', '4')).found()).isEqualTo("STM");
        assertThat(run.comparedWith("{}").found()).isEqualTo("STM");
    }

    @Test
    void aShardThatFailsEndsTheWaitOfTheOthers() {
        assertThatThrownBy(() -> new Expectation(NIGHT, folder.resolve("main"), false, 2).compute(shard(1, 2, "fails")))
                .hasMessageContaining("is missing");
        Expectation sound = new Expectation(NIGHT, folder.resolve("input"), false, 2);
        assertThatThrownBy(() -> sound.compute(shard(0, 2, "fails"))).hasMessageContaining("shard 1 failed");
    }

    @Test
    void aShardThatNeverStartsIsNamedLongBeforeTheWaitEnds() {
        Patience brief = new Patience(Duration.ofMinutes(2), Duration.ZERO, Duration.ZERO);
        assertThatThrownBy(() ->
                        new Expectation(NIGHT, folder.resolve("input"), false, 2).compute(shard(0, 2, "absent", brief)))
                .hasMessageContaining("shard 1 has not joined");
    }

    @Test
    void aShardThatFailsAfterItHasSentIsRunAgainAlone() throws Exception {
        // The holder of the rates reads them only after it has sent its events.
        Path damaged = folder.resolve("damaged");
        PathUtils.copyDirectory(folder.resolve("input"), damaged);
        Files.writeString(damaged.resolve("rates/rates.parquet"), "not Parquet");
        int holder = NIGHT.files().stream().map(Night.File::name).toList().indexOf("rates/rates") % SHARDS;
        Patience patient = new Patience(Duration.ofMinutes(20), Duration.ofMinutes(20), Duration.ofMinutes(20));
        Expectation sound = new Expectation(NIGHT, folder.resolve("input"), false, SHARDS);

        var _ = Meeting.inParallel(IntStream.range(0, SHARDS).boxed().toList(), index -> {
            Shard shard = shard(index, SHARDS, "rerun", patient);
            if (index == holder) {
                assertThatThrownBy(() -> new Expectation(NIGHT, damaged, false, SHARDS).compute(shard))
                        .hasMessageContaining("rates");
            }
            sound.compute(shard);
            return index;
        });

        assertThat(wrong("rerun", tablesIn("main"))).isEmpty();
        assertThatThrownBy(() -> sound.compute(shard(0, SHARDS, "rerun"))).hasMessageContaining("--attempt");
    }

    @Test
    void judgesSeveralRunsInOneCall() throws IOException {
        assertThat(verdicts("main-facts", tablesIn("main"), tablesIn("hard"), tablesIn("main")))
                .extracting(Verdict::right)
                .containsExactly(true, false, true);
    }

    private static void reference(boolean hard, Map<String, Long> last, String name) throws IOException {
        ReferenceRun.of(folder.resolve("input"), Map.of("day", Night.USUAL_DAY), last)
                .run(name, Settlement.sql(hard, Format.PARQUET), folder.resolve(name));
    }

    private static void expect(boolean hard, int shards, int reducers, String store) {
        var _ = Meeting.inParallel(IntStream.range(0, shards).boxed().toList(), index -> {
            new Expectation(NIGHT, folder.resolve("input"), hard, reducers).compute(shard(index, shards, store));
            return index;
        });
    }

    private static List<String> wrong(String store, AuditedRun run) {
        return verdicts(store, run).getFirst().findings().stream()
                .filter(finding -> !finding.holds())
                .map(finding -> finding.subject() + ": " + finding.measure())
                .toList();
    }

    private static List<Verdict> verdicts(String store, AuditedRun... runs) {
        SequencedMap<String, Supplier<AuditedRun>> byName = new LinkedHashMap<>();
        List.of(runs).forEach(run -> byName.put(run.name(), () -> run));
        List<Verdict> verdicts = new ArrayList<>();
        var _ = Meeting.inParallel(IntStream.range(0, SHARDS).boxed().toList(), index -> {
            new RunCheck(byName).perform(shard(index, SHARDS, store), (_, verdict) -> verdicts.add(verdict));
            return index;
        });
        return verdicts;
    }

    private static Shard shard(int index, int count, String store) {
        return shard(index, count, store, new Patience(Duration.ofMinutes(20), Duration.ofMinutes(20), Duration.ZERO));
    }

    private static Shard shard(int index, int count, String store, Patience patience) {
        return new Shard(index, count, folder.resolve(store).toString(), 1, patience, 256 << 20, folder);
    }

    private static AuditedRun tablesIn(String name) throws IOException {
        AuditedRun run = AuditedRun.inFolder(folder.resolve(name));
        return new AuditedRun(UUID.randomUUID().toString(), run.id(), run.files(), run.drawn());
    }

    /** The main night's output with one table, called t, changed and cut into a file for each value of an expression. */
    private static AuditedRun changed(String table, String change, String part) throws IOException, SQLException {
        String name = UUID.randomUUID().toString();
        PathUtils.copyDirectory(folder.resolve("main"), folder.resolve(name));
        Path file = folder.resolve(name).resolve(table).resolve("reference.parquet");
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(folder)))) {
            Databases.execute(database, "CREATE TABLE t AS " + Database.reading(List.of(file)));
            Databases.execute(database, change);
            Files.delete(file);
            for (int index = 0; index < SHARDS; index++) {
                String piece = file.resolveSibling(index + ".parquet").toString();
                Databases.execute(
                        database, "COPY (FROM t WHERE " + part + " = " + index + ") TO " + Sql.literal(piece));
            }
        }
        return tablesIn(name);
    }
}
