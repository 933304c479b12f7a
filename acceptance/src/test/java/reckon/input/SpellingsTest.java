package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.Pipeline;
import reckon.planner.Planner;
import reckon.planner.Statistics;
import reckon.planner.rewrite.column.ReadFields;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;

/** An undeclared CSV column is refused exactly if it spells a number in two ways, however many others it has. */
class SpellingsTest {
    private static final String WHOLE = " USING SAMPLE 100 PERCENT (bernoulli)";
    private static final int OTHERS = 45_000;

    private InProcess engine;

    @BeforeEach
    void open(@TempDir Path folder) {
        engine = new InProcess(folder);
    }

    @AfterEach
    void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource({"999.1,999.10", "0.5,0.50", "917,917.0"})
    void aSecondSpellingFailsAStatementThatRunsWhole(String one, String other) throws IOException {
        write(one, other);
        String sql = "CREATE TABLE t AS SELECT DISTINCT tariff FROM read_csv('*.csv'%s)" + WHOLE;
        assertThatThrownBy(() -> rows(sql.formatted("")))
                .hasMessageContainingAll(
                        one + " in 11.csv",
                        other + " in 13.csv",
                        "types = {'tariff': 'VARCHAR'}",
                        "types = {'tariff': 'DOUBLE'}");
        assertThat(rows(sql.formatted(", types = {'tariff': 'VARCHAR'}"))).isEqualTo(OTHERS + 2);
        assertThat(rows(sql.formatted(", types = {'tariff': 'DOUBLE'}"))).isEqualTo(OTHERS + 1);
    }

    @Test
    void itDoesNotMatterHowThatStatementUsesTheColumn() throws IOException {
        write("1.1", "1.10");
        for (String use : List.of("tariff = 1.1", "sum(id) OVER (PARTITION BY tariff + 1)")) {
            assertThatThrownBy(() -> rows("CREATE TABLE t AS SELECT " + use + " FROM '*.csv'" + WHOLE))
                    .hasMessageContaining("two ways");
        }
    }

    @Test
    void unevenDecimalsOfDifferentNumbersPass() throws IOException {
        write("2.5", "3.50");
        for (String way : List.of(WHOLE, "")) {
            assertThat(rows("CREATE TABLE t AS SELECT DISTINCT tariff FROM '*.csv'" + way))
                    .isEqualTo(OTHERS + 2);
        }
    }

    @Test
    void aPlannedGroupingFailsAtTwoCodes() throws IOException {
        write("999.1", "999.10");
        assertThatThrownBy(() -> rows("CREATE TABLE t AS SELECT DISTINCT tariff FROM '*.csv'"))
                .hasMessageContaining("999.1 in 11.csv, and 999.10 in 13.csv");
    }

    @Test
    void theRowsThatPassAnyScansFilterCount() throws IOException {
        write("17", "17.0");
        String views = "CREATE VIEW a AS FROM '*.csv' WHERE id = 11; CREATE VIEW b AS FROM '*.csv' WHERE id = 13;";
        assertThat(rows(views + "CREATE TABLE t AS FROM a" + WHOLE)).isEqualTo(1);
        assertThatThrownBy(() -> rows(views + "CREATE TABLE t AS SELECT tariff FROM a JOIN b USING (tariff)" + WHOLE))
                .hasMessageContaining("two ways");
    }

    @Test
    void aFileMayLackTheColumn() throws IOException {
        write("2.5", "3.50");
        Files.writeString(engine.input().resolve("12.csv"), "id\n12\n");
        assertThat(rows("CREATE TABLE t AS FROM read_csv('*.csv', union_by_name = true)" + WHOLE))
                .isEqualTo(40);
    }

    /** Both are beyond the sample, with a file of many other numbers between them. */
    private void write(String one, String other) throws IOException {
        String many = IntStream.range(0, OTHERS)
                .mapToObj(i -> (1 + i / 50) + "." + (11 + i % 50 + i % 50 / 9))
                .collect(Collectors.joining("\n12,"));
        for (int depot = 10; depot < 50; depot++) {
            String tariffs = switch (depot) {
                case 11 -> one;
                case 12 -> many;
                case 13 -> other;
                default -> "1.11";
            };
            Files.writeString(
                    Files.createDirectories(engine.input()).resolve(depot + ".csv"),
                    "id,tariff\n" + depot + "," + tariffs + "\n");
        }
    }

    private int rows(String sql) {
        String root = engine.input().toString();
        try (LocalSite site = new LocalSite();
                Catalog catalog = Catalog.shared(site, root, "")) {
            Pipeline bound =
                    Binder.bind("a.sql", sql, new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC"), catalog::pin);
            Pipeline checked = catalog.check(bound, ReadFields.of(bound));
            Path output = engine.run(Planner.plan(checked, Statistics.NONE, InProcess.OPTIONS))
                    .output();
            return Integer.parseInt(RunningCluster.rows("SELECT count(*) FROM '" + output + "/t/*.parquet'")
                    .getFirst());
        }
    }
}
