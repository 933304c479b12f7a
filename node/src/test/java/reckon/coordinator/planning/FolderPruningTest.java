package reckon.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.planner.driver.ReadFields;
import reckon.sql.Sql;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.database.Databases;

class FolderPruningTest {
    private static final String ALL = "1a 1b 2a 2b 3a 3b";

    @TempDir
    Path input;

    private List<String> earlier = List.of();
    private boolean countsFiles;
    private boolean checksUses;
    private List<Source> firstPlan = List.of();

    @BeforeEach
    void deliver() throws IOException, SQLException {
        for (String file : ALL.split(" ", -1)) {
            write("day=2027-01-0" + file.charAt(0) + "/zone=" + file.charAt(1), file, "1 AS id");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            FROM $e WHERE day = getvariable('day')::DATE AND id > 0                    | 2a 2b
            FROM read_parquet('e') WHERE day > '2027-01-01' AND zone = 'a'             | 2a 3a
            FROM read_parquet('e/**/*.parquet') WHERE upper(zone) = 'B'                | 1b 2b 3b
            FROM $e WHERE (day = '2027-01-01' AND id = 1) OR (zone = 'a' AND day(day) = 3) | 1a 1b 3a
            FROM $e WHERE day = '2027-01-01' UNION ALL FROM $e WHERE day = '2027-01-03' | 1a 1b 3a 3b
            FROM $e WHERE day = '2027-01-01' OR id = 1                                 | 1a 1b 2a 2b 3a 3b
            FROM $e WHERE day = '2027-01-01' UNION ALL FROM $e                         | 1a 1b 2a 2b 3a 3b
            FROM (FROM $e QUALIFY row_number() OVER (PARTITION BY id ORDER BY day) = 1) WHERE day = '2027-01-02' | 1a 1b 2a 2b 3a 3b
            FROM $e WHERE day(day) < random() * 2                                      | 1a 1b 2a 2b 3a 3b
            FROM $e WHERE zone::INT = 1                                                | 1a 1b 2a 2b 3a 3b
            FROM $e WHERE day = '2020-01-01'                                           | 1a 1b 2a 2b 3a 3b
            FROM read_parquet('e', union_by_name = true) WHERE day = '2027-01-01'      | 1a 1b 2a 2b 3a 3b
            """)
    void onlyFoldersWithoutAWantedRowAreLeftOut(String query, String files) {
        assertThat(namesIn(pinned(query))).isEqualTo(files);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1000})
    void noFilesSizeDecidesWhichFoldersAreRead(int rows) throws IOException, SQLException {
        String twice = """
                CREATE VIEW v AS FROM read_parquet('e/n/*/*.parquet');
                CREATE TABLE t AS FROM v WHERE p = 2; SELECT * FROM v WHERE %s AND id < 0""";
        for (String day : List.of("1", "2", "3")) {
            write("n/p=" + day, day, "range AS id FROM range(" + rows + ")");
        }
        assertThat(namesIn(pinnedBy(twice.formatted("p = 2")))).isEqualTo("2");
        assertThat(namesIn(pinnedBy(twice.formatted("p = 1")))).isEqualTo("1 2");
        assertThat(namesIn(pinnedBy(twice.formatted("true")))).isEqualTo("1 2 3");
        assertThat(namesIn(pinned("FROM range(5) days(p) LEFT JOIN 'e/n/*/*.parquet' USING (p) WHERE p = 2")))
                .isEqualTo("2");
        earlier = List.of("e/n/p=1/1.parquet", "e/n/p=2/2.parquet");
        assertThat(namesIn(pinnedBy(twice.formatted("p = 2")))).isEqualTo("1 2");
    }

    @Test
    void aFolderThatIsLeftOutIsNotOpened() throws IOException {
        Files.writeString(input.resolve("e/day=2027-01-01/zone=a/1a.parquet"), "damaged");
        assertThat(namesIn(pinned("FROM $e WHERE day = '2027-01-02'"))).isEqualTo("2a 2b");
        assertThatThrownBy(() -> pinned("FROM $e WHERE day <= '2027-01-02'")).hasMessageContaining("1a.parquet");
    }

    @Test
    void theColumnsAreThoseOfTheFilesThatAreRead() throws IOException, SQLException {
        write("day=2027-01-04/zone=a", "4a", "1::TINYINT AS id, 2 AS added");
        Source source = pinned("FROM $e WHERE day = '2027-01-02'");
        assertThat(namesIn(source)).isEqualTo("2a 2b");
        assertThat(Lists.map(source.fields(), Source.Field::name)).containsExactly("id", "day", "zone");
        assertThat(source.fields().getFirst().type()).isEqualTo(Type.INTEGER);
        assertThatThrownBy(() -> pinned("SELECT added FROM $e WHERE day = '2027-01-02'"))
                .hasMessageContaining("added");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            2027-01-02 | p = '2027-01-02'           | 2027-01-01 2027-01-03 NULL __HIVE_DEFAULT_PARTITION__
            2027-01-02 | p = '2027-1-2'             | 2027-01-03 NULL
            2027-01-02 | p > DATE '2027-01-01'      | NULL 2027-01-01
            09         | p = '09'                   | 10 01 11 NULL x
            09         | p = 9                      | 10 01 NULL
            9          | p BETWEEN 5 AND 9          | 10 NULL 1
            9          | p = '9'                    | 10 NULL
            K7         | p = 'K7'                   | 9 L1 NULL
            K7         | p LIKE 'K%'                | 9 L1 NULL
            """)
    void theNightIsTheSameWithAnyFoldersThatAreRuledOut(String night, String filter, String others)
            throws IOException, SQLException {
        String query = "SELECT id, depot, p FROM read_parquet('e/n/*/*/*.parquet') WHERE " + filter;
        write("n/p=" + night + "/depot=9", "nine", "1 AS id");
        write("n/p=" + night + "/depot=10", "ten", "2 AS id");
        Source alone = pinned(query);
        assertThat(alone.fields().get(1).type()).isEqualTo(Type.BIGINT);
        for (String other : others.split(" ", -1)) {
            Path folder = Files.createDirectories(input.resolve("e/n/p=" + other + "/depot=7"));
            Files.createDirectories(folder.resolveSibling("depot=K7"));
            assertThat(pinned(query)).as("beside an empty " + other).isEqualTo(alone);
            Files.writeString(folder.resolve("x.parquet"), "PAR1");
            assertThat(pinned(query)).as("beside half of " + other).isEqualTo(alone);
            for (String columns : List.of("'a' AS id", "1 AS renamed")) {
                write("n/p=" + other + "/depot=7", "x", columns);
                assertThat(pinned(query))
                        .as("beside " + other + " with " + columns)
                        .isEqualTo(alone);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            09 10 11 | p = '10'         | 10
            09 10 11 | p = 10           | 10
            09 10 11 | p < '9'          | 09 10 11
            7 8 K7   | p <> 'K7'        | 7 8
            7 8 K7   | p IN ('7', 'K7') | 7 K7
            007 7 8  | p <> '007'       | 7 8
            01067 10115 20095 80331 | (p >= '1' AND p < '3') OR p = '80331' | 10115 20095 80331
            7 007 K7 | p = '7'          | 7
            7 8 K7   | p LIKE '7%'      | 7
            """)
    void aKeyStaysTextIfItIsPaddedOrThePipelineNeedsText(String values, String filter, String files)
            throws IOException, SQLException {
        for (String value : values.split(" ", -1)) {
            write("n/p=" + value, value, "1 AS id");
        }
        Source source = pinned("FROM read_parquet('e/n/*/*.parquet') WHERE " + filter);
        assertThat(namesIn(source)).isEqualTo(files);
        assertThat(source.fields().get(1).type()).isEqualTo(Type.VARCHAR);
    }

    /** The types are those that DuckDB 1.5.1 gives these folders. */
    @ParameterizedTest
    @CsvSource({"8, BIGINT", "007, VARCHAR", "TEST, VARCHAR", "2027-01-01, VARCHAR"})
    void aKeyHasTheTypeOfAllItsFoldersWhicheverAreRead(String other, String type) throws IOException, SQLException {
        write("n/p=1/depot=" + other, "old", "1 AS id");
        write("n/p=2/depot=7", "new", "1 AS id");
        for (boolean all : List.of(false, true)) {
            countsFiles = all;
            for (String columns : List.of("depot", "*")) {
                Source source = pinned("SELECT " + columns + " FROM read_parquet('e/n/*/*/*.parquet') WHERE p = 2");
                assertThat(namesIn(source)).isEqualTo(all ? "old new" : "new");
                assertThat(source.fields().get(1).type().sql()).isEqualTo(type);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1 AS id, 1.5::DOUBLE AS promo LIMIT 0", "1 AS id LIMIT 0"})
    void aColumnWithoutATypeTonightHasThatOfOtherFolders(String holiday) throws IOException, SQLException {
        write("n/p=1", "old", "1::BIGINT AS id, 'X10' AS promo");
        if (holiday.isEmpty()) {
            // From pyarrow.table({"id": [3, 4], "promo": [None, None]}).
            Files.copy(
                    Path.of("src/test/resources/untyped-promo.parquet"),
                    Files.createDirectories(input.resolve("e/n/p=2")).resolve("quiet.parquet"));
        } else {
            write("n/p=2", "quiet", holiday);
        }
        Files.writeString(Files.createDirectories(input.resolve("e/n/p=3")).resolve("half.parquet"), "PAR1");
        Source source = pinned("SELECT promo FROM read_parquet('e/n/*/*.parquet') WHERE p = 2");
        assertThat(namesIn(source)).isEqualTo("quiet");
        assertThat(source.fields().get(1).type()).isEqualTo(Type.VARCHAR);
    }

    @Test
    void foldersThatDisagreeLendNoType() throws IOException, SQLException {
        write("n/p=1", "a", "0::DECIMAL(12, 2) AS discount");
        write("n/p=2", "b", "0::DOUBLE AS discount");
        write("n/p=3", "c", "1::DOUBLE AS discount");
        write("n/p=4", "quiet", "0 AS discount LIMIT 0");
        assertThat(pinned("FROM read_parquet('e/n/*/*.parquet') WHERE p = 4")
                        .fields()
                        .getFirst()
                        .type())
                .isEqualTo(Type.INTEGER);
    }

    @Test
    void aColumnThatMayBeTextIsNotTakenForANumber() throws IOException, SQLException {
        write("n/p=1", "old", "1::BIGINT AS id, '0010' AS promo");
        Files.setLastModifiedTime(input.resolve("e/n/p=1/old.parquet"), FileTime.fromMillis(1_000));
        Files.copy(
                Path.of("src/test/resources/untyped-promo.parquet"),
                Files.createDirectories(input.resolve("e/n/p=2")).resolve("quiet.parquet"));
        String query = "SELECT %s FROM read_parquet('e/n/*/*.parquet') WHERE p = %d";
        Source admitted = pinned(query.formatted("upper(promo)", 2));

        checksUses = true;
        write("n/p=0", "late", "1::BIGINT AS id, NULL::DOUBLE AS promo");
        write("n/p=3", "holiday", "1::BIGINT AS id, 'a' AS promo LIMIT 0");
        assertThat(pinned(query.formatted("coalesce(promo, '0040')", 2))).isEqualTo(admitted);
        assertThat(namesIn(pinned(query.formatted("id", 2)))).isEqualTo("quiet");
        assertThat(namesIn(pinned(query.formatted("upper(promo)", 3)))).isEqualTo("holiday");
        earlier = List.of("e/n/p=2/quiet.parquet");
        assertThat(pinned(query.formatted("upper(promo)", 2))).isEqualTo(admitted);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            coalesce(promo, '0040')           | VARCHAR
            coalesce(upper(promo), 'none')    | VARCHAR
            coalesce(promo, id > 3)           | BOOLEAN
            coalesce(promo, DATE '2027-01-04') | DATE
            coalesce(promo, 1.5)              | DECIMAL(2,1)
            promo                             | INTEGER
            """)
    void aColumnThatNoFolderLendsATypeIsABareNull(String formula, String type) throws IOException, SQLException {
        deliverQuietNightBesideTextAndDouble();
        for (String night : List.of("read_parquet('e/n/*/*.parquet') WHERE p = 2", "'e/n/p=2/quiet.parquet'")) {
            Pipeline bound = bound("CREATE TABLE t AS SELECT " + formula + " AS x FROM " + night);
            assertThat(namesIn(bound.sources().getFirst())).isEqualTo("quiet");
            assertThat(bound.steps()
                            .getLast()
                            .body()
                            .columns()
                            .getFirst()
                            .type()
                            .sql())
                    .as(night)
                    .isEqualTo(type);
        }
    }

    @Test
    void aTextFunctionTakesAColumnThatNoDayHasTypedYet() throws IOException {
        Files.copy(
                Path.of("src/test/resources/untyped-promo.parquet"),
                Files.createDirectories(input.resolve("e/n/p=2")).resolve("quiet.parquet"));
        assertThat(namesIn(pinned("SELECT upper(promo) AS x FROM 'e/n/*/*.parquet' WHERE p = 2")))
                .isEqualTo("quiet");
    }

    @Test
    void aFileWithoutRowsKeepsTheTypesThatItStates() throws IOException, SQLException {
        write("n/p=1", "holiday", "1 AS pieces LIMIT 0");
        Pipeline bound = bound("CREATE TABLE t AS SELECT pieces * 1.5 AS x FROM 'e/n/p=1/holiday.parquet'");
        assertThat(bound.steps().getLast().body().columns().getFirst().type()).isEqualTo(Type.decimal(12, 1));
    }

    @Test
    void aRunThatWasLentNoTypeIsRepeatedAndPlannedAgainWithoutOne() throws IOException, SQLException {
        deliverQuietNightBesideTextAndDouble();
        String query = "SELECT %s FROM read_parquet('e/n/*/*.parquet') WHERE p = 2";
        Source admitted = pinned(query.formatted("promo + 1"));
        earlier = List.of("e/n/p=2/quiet.parquet");
        assertThat(pinned(query.formatted("promo + 1"))).isEqualTo(admitted);
        firstPlan = List.of(admitted);
        assertThat(pinned(query.formatted("promo"))).isEqualTo(admitted);
    }

    @Test
    void aDoubtDoesNotRefuseARunThatExists() throws IOException {
        checksUses = true;
        Files.writeString(input.resolve("a.csv"), "id,kg\n1,9\n2,1e3\n");
        String query = "FROM 'a.csv'";
        assertThatThrownBy(() -> pinned(query)).hasMessageContaining("Declare");
        earlier = List.of("a.csv");
        assertThat(namesIn(pinned(query))).isEqualTo("a.csv");
    }

    private void deliverQuietNightBesideTextAndDouble() throws IOException, SQLException {
        checksUses = true;
        write("n/p=1", "old", "1::BIGINT AS id, '0010' AS promo");
        Files.setLastModifiedTime(input.resolve("e/n/p=1/old.parquet"), FileTime.fromMillis(1_000));
        write("n/p=0", "late", "1::BIGINT AS id, NULL::DOUBLE AS promo");
        Files.copy(
                Path.of("src/test/resources/untyped-promo.parquet"),
                Files.createDirectories(input.resolve("e/n/p=2")).resolve("quiet.parquet"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"{pieces: 1, note: 'x', fax: 'y'}", "{NOTE: 'x', pieces: 1::DOUBLE}", "{pieces: 'one'}", "'lost'"
            })
    void onlyAFieldWithoutATypeBorrowsOne(String odd) throws IOException, SQLException {
        write("n/p=0", "odd", odd + " AS s");
        write("n/p=1", "old", "{pieces: 1, note: 'x'} AS s");
        // From pyarrow: s is a struct<pieces: int32, note: null>.
        Files.copy(
                Path.of("src/test/resources/untyped-field.parquet"),
                Files.createDirectories(input.resolve("e/n/p=2")).resolve("quiet.parquet"));
        assertThat(pinned("FROM read_parquet('e/n/*/*.parquet') WHERE p = 2")
                        .fields()
                        .getFirst()
                        .type()
                        .children())
                .containsExactly(Type.INTEGER, Type.VARCHAR);
    }

    @Test
    void anIdleDepotsHeaderKeepsItsKeyText() throws IOException {
        for (var depot : Map.of("7", "id\n1\n", "007", "id\n").entrySet()) {
            Files.writeString(
                    Files.createDirectories(input.resolve("c/depot=" + depot.getKey()))
                            .resolve("a.csv"),
                    depot.getValue());
        }
        assertThat(pinned("FROM read_csv('c/*/a.csv')").fields().get(1).type()).isEqualTo(Type.VARCHAR);
    }

    @Test
    void aLaterFolderNeitherRetypesAnAdmittedRunNorStopsItsRepeat() throws IOException, SQLException {
        write("n/p=1/depot=7", "night", "1 AS id");
        String query = "SELECT %s FROM read_parquet('e/n/*/*/*.parquet') WHERE p = 1";
        Source admitted = pinned(query.formatted("depot"));
        write("n/p=2/depot=K7", "later", "1 AS id");
        assertThatThrownBy(() -> pinned(query.formatted("depot + 1"))).hasMessageContaining("VARCHAR");

        earlier = List.of("e/n/p=1/depot=7/night.parquet");
        assertThat(pinned(query.formatted("depot + 1"))).isEqualTo(admitted);
        firstPlan = List.of(admitted);
        assertThat(pinned(query.formatted("depot"))).isEqualTo(admitted);
    }

    @Test
    void aRepeatPassesOverLaterFoldersWithoutAWantedRow() throws IOException, SQLException {
        earlier = List.of("e/day=2027-01-02/zone=a/2a.parquet", "e/day=2027-01-02/zone=b/2b.parquet");
        Files.createDirectories(input.resolve("e/day="));
        Files.createDirectories(input.resolve("e/day=tmp"));
        assertThat(namesIn(pinned("FROM $e WHERE day = DATE '2027-01-02'"))).isEqualTo("2a 2b");
        write("day=tmp/zone=a", "tmp", "1 AS id");
        assertThat(namesIn(pinned("FROM $e WHERE day = '2027-01-02'"))).isEqualTo("2a 2b");
    }

    @Test
    void tomorrowsFolderHasNoSayWhileItIsEmptyHalfWrittenOrOfOtherColumns() throws IOException, SQLException {
        String query = "SELECT id FROM $e WHERE day = '2027-01-02'";
        Path tomorrow = Files.createDirectories(input.resolve("e/day=2027-01-04/zone=a"));
        assertThat(namesIn(pinned(query))).isEqualTo("2a 2b");
        Files.writeString(tomorrow.resolve("4a.parquet"), "PAR1");
        assertThat(namesIn(pinned(query))).isEqualTo("2a 2b");
        for (int day = 10; day < 30; day++) {
            write("day=2027-01-" + day + "/zone=a", day + "a", "1 AS renamed");
        }
        assertThat(namesIn(pinned(query))).isEqualTo("2a 2b");
    }

    @Test
    void noFolderIsRuledOutByAColumnThatItDoesNotGive() throws IOException {
        Files.writeString(input.resolve("e/day=2027-01-01/a.csv"), "id,day\n1,2027-01-02\n");
        Files.writeString(input.resolve("e/day=2027-01-02/a.csv"), "id,day\n2,2027-01-02\n");
        Files.writeString(input.resolve("e/day=2027-01-03/a.csv"), "id\n");
        assertThat(pinned(
                                "FROM read_csv('e/*/a.csv', hive_partitioning = false, columns = {id: 'INT', day: 'DATE'}) WHERE day = '2027-01-02'")
                        .files())
                .hasSize(3);
    }

    @Test
    void aFolderThatCannotBeExaminedDoesNotPassForAnEmptyOne() throws IOException, SQLException {
        String far = "e/" + "d".repeat(200).concat("/").repeat(19);
        far += "n".repeat(3_990 - input.resolve(far).toString().length());
        String unseen = "p=1/depot=K" + "7".repeat(200);
        write("n/" + unseen, "unseen", "1 AS id");
        write("n/p=1/depot=8", "old", "1 AS id");
        write("n/p=2/depot=7", "new", "1 AS id");
        // Not even root can examine a path of over 4,096 bytes.
        Files.createDirectories(input.resolve(far).getParent());
        Files.move(input.resolve("e/n"), input.resolve(far));
        try {
            String source = " FROM read_parquet('" + far + "/*/*/*.parquet'";
            assertThatThrownBy(() -> pinned("SELECT depot" + source + ") WHERE p = 2"))
                    .hasMessageContaining(unseen);
            assertThatThrownBy(() -> pinned("SELECT *" + source + ") WHERE p = 2"))
                    .hasMessageContaining(unseen);
            String declared = "SELECT depot" + source + ", hive_types = {depot: 'VARCHAR'}) WHERE ";
            assertThatThrownBy(() -> pinned(declared + "depot <> '7'")).hasMessageContaining(unseen);
            assertThat(namesIn(pinned(declared + "p = 2"))).isEqualTo("new");
            Files.move(input.resolve(far + "/p=1"), input.resolve(far + "/p=3"));
            assertThat(namesIn(pinned("SELECT id" + source + ") WHERE p = 2"))).isEqualTo("new");
        } finally {
            Files.move(input.resolve(far), input.resolve("e/n"));
        }
    }

    @Test
    void aLinkThatLeadsNowhereIsNoFolder() throws IOException {
        Path day = input.resolve("e/day=2027-01-02");
        Files.createSymbolicLink(day.resolve("gone"), Path.of("nothing"));
        Files.createSymbolicLink(day.resolve("loop"), Path.of("loop"));
        assertThat(namesIn(pinned("FROM $e WHERE day = '2027-01-02'"))).isEqualTo("2a 2b");
    }

    @Test
    void aNullKeyStays() throws IOException, SQLException {
        write("day=2027-01-02/zone=NULL", "2n", "1 AS id");
        assertThat(namesIn(pinned("FROM $e WHERE day = '2027-01-02' AND zone IS NULL")))
                .isEqualTo("2n");
    }

    @Test
    void aRepeatAndARunThatCountsFilesSeeWhatTheyExpect() {
        earlier = List.of("e/day=2027-01-01/zone=b/1b.parquet", "other.parquet");
        assertThat(namesIn(pinned("FROM $e WHERE day = '2027-01-02' AND zone = 'a'")))
                .isEqualTo("1b 2a");
        countsFiles = true;
        assertThat(namesIn(pinned("FROM $e WHERE day = '2027-01-02'"))).isEqualTo(ALL);
    }

    private void write(String folder, String name, String columns) throws IOException, SQLException {
        Path file = Files.createDirectories(input.resolve("e").resolve(folder)).resolve(name + ".parquet");
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(input)))) {
            Databases.execute(database, "COPY (SELECT " + columns + ") TO " + Sql.literal(file.toString()));
        }
    }

    private Source pinned(String query) {
        return pinnedBy("CREATE TABLE t AS " + query.replace("$e", "read_parquet('e/day=*/*/*.parquet')"));
    }

    private Source pinnedBy(String sql) {
        return bound(sql).sources().getFirst();
    }

    private Pipeline bound(String sql) {
        BindSettings settings = new BindSettings(Map.of("day", "2027-01-02"), Instant.now(), "UTC");
        try (LocalSite site = new LocalSite();
                Catalog catalog = Catalog.shared(site, input.toString(), "")) {
            catalog.input().recall(() -> earlier);
            catalog.keepKeyTypes(firstPlan);
            var bound = new FolderPruning(catalog, sql, "UTC", countsFiles)
                    .bind((foresee, sources) -> Binder.bind("p", sql, settings, foresee, sources), catalog::pin);
            if (checksUses) {
                catalog.check(bound.sources());
                catalog.requireDeclared(bound, ReadFields.of(bound), sql);
            }
            return bound;
        }
    }

    private static String namesIn(Source source) {
        return String.join(" ", Lists.map(source.files(), file -> file.path().replaceAll(".*/|\\.parquet", "")));
    }
}
