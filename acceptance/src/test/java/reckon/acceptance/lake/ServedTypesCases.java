package reckon.acceptance.lake;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.acceptance.lake.LakeTest.LAKE;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Each type, and each change of a column, is either read rightly by both readers, with a filter too, or refused. */
abstract class ServedTypesCases {
    /** Both filters let the second value pass, and not the first. pyiceberg has none for some types. */
    record Served(String type, String first, String second, String inSpark, String inPython) {
        Served(String type, String first, String second, String filter) {
            this(type, first, second, filter, filter);
        }

        String table() {
            return "t" + SERVED.indexOf(this);
        }
    }

    /** What two runs select, and a filter that lets only the first run's row pass. */
    record Change(String first, String second, String filter) {}

    /** What two runs select, and what the refusal says. */
    record Refused(String first, String second, String cure) {
        static Refused type(String type, String cure) {
            return new Refused("1 AS other", "NULL::" + type + " AS v", cure);
        }
    }

    private static final String DAY = "2027-01-04 ";
    private static final String WIDEST = "9".repeat(38);
    private static final String NOON = "v > TIMESTAMP_NTZ '2027-01-04 12:00:00'";
    private static final String ISO_NOON = "v > '2027-01-04T12:00:00'";

    static final List<Served> SERVED = List.of(
            new Served("BOOLEAN", "false", "true", "v = true"),
            new Served("TINYINT", "127", "-128", "v < 0"),
            new Served("SMALLINT", "32767", "-32768", "v < 0"),
            new Served("INTEGER", "2147483647", "-2147483648", "v < 0"),
            new Served("BIGINT", "-1", "9223372036854775807", "v > 4294967296"),
            new Served("HUGEINT", WIDEST, "-" + WIDEST, "v < 0"),
            new Served("UHUGEINT", "0", WIDEST, "v > 0"),
            new Served("FLOAT", "-0.0", "1.5", "v > 1"),
            new Served("DOUBLE", "-inf", "0.30000000000000004", "v > 0.3"),
            new Served("DOUBLE", "1", "nan", "isnan(v)", "v IS NAN"),
            new Served("DOUBLE", "1", "nan", "v > 5", null),
            new Served("DECIMAL(4,1)", "999.9", "-999.9", "v = -999.9"),
            new Served("DECIMAL(18,2)", "1.25", "9999999999999999.99", "v > 1.25"),
            new Served("DECIMAL(20,2)", "1.25", "-999999999999999999.99", "v < 1.25"),
            new Served("DATE", "2027-01-04", "1500-01-01", "v < '1600-01-01'"),
            new Served("TIMETZ", "11:00:00+00", "12:00:00+02:30", "v = '12:00:00+02:30'"),
            new Served("TIMESTAMP_S", DAY + "11:00:00", DAY + "12:00:01", NOON, ISO_NOON),
            new Served("TIMESTAMP_MS", DAY + "11:00:00", DAY + "12:00:00.001", NOON, ISO_NOON),
            new Served("TIMESTAMP", "1500-01-01", DAY + "12:00:00.000001", NOON, ISO_NOON),
            new Served("TIMESTAMPTZ", DAY + "13:00:00+02", DAY + "11:00:00-02", "v > '2027-01-04T12:00:00+00:00'"),
            new Served("INTERVAL", "1 month", "2 days", "v = '2 days'"),
            new Served("UUID", "0".repeat(32), "f".repeat(32), "v = X'" + "f".repeat(32) + "'"),
            new Served("VARCHAR", "z", "ü", "v > 'z'"),
            new Served("JSON", "[1]", "[2]", "v = '[2]'"),
            new Served("BLOB", "a", "\\xFF", "v = X'FF'"),
            new Served("HUGEINT[]", "[]", "[9007199254740993, NULL]", "size(v) = 2", null),
            new Served("INTEGER[2]", "[1, 2]", "[3, 4]", "v[0] = 3", null),
            new Served("INTEGER[][]", "[[]]", "[NULL, [1, 2]]", "size(v) = 2", null),
            new Served(
                    "STRUCT(a INT, \"b c\" DATE[])",
                    "{'a': 1, 'b c': NULL}",
                    "{'a': 2, 'b c': [2027-01-04]}",
                    "v.a = 2"),
            new Served("MAP(VARCHAR, DECIMAL(20,2))", "{}", "{a=1.25, b=NULL}", "size(v) = 2", null));

    static final List<Change> CHANGES = List.of(
            new Change("1 AS a", "2 AS a, 3 AS v", "v IS NULL"),
            new Change("1 AS a, 3 AS v", "2 AS a", "v = 3"),
            new Change("1 AS a, 2 AS v", "1 AS v, 2 AS a", "v = 2"),
            new Change("1 AS V", "2 AS v", "v = 1"),
            new Change("(-1)::TINYINT AS v", "4294967296 AS v", "v < 4294967295"),
            new Change("1.25::DECIMAL(4,2) AS v", "1e30::DECIMAL(38,2) AS v", "v = 1.25"),
            new Change("1e15::DECIMAL(18,2) AS v", "1.25::DECIMAL(4,2) AS v", "v > 10.00"),
            new Change("1 AS v, 2 AS \"sum(x.y) ü\"", "2 AS v", "v = 1"),
            new Change("1 AS v", "2 AS v", "run_key = 'types-1'"),
            new Change("1 AS v", "2 AS v", "run_key <> 'types-2' OR v > 2"));

    static final List<Refused> REFUSED = List.of(
            Refused.type("UTINYINT", "Cast it to INTEGER"),
            Refused.type("USMALLINT", "Cast it to INTEGER"),
            Refused.type("UINTEGER", "Cast it to BIGINT"),
            Refused.type("UBIGINT", "Cast it to DECIMAL(20,0)"),
            Refused.type("TIME", "Cast it to VARCHAR"),
            Refused.type("TIMESTAMP_NS", "Cast it to TIMESTAMP"),
            Refused.type("STRUCT(a TIME[])", "v.a.element"),
            Refused.type("STRUCT(a INT)[]", "Unnest it"),
            Refused.type("MAP(INT, STRUCT(a INT))", "Unnest it"),
            new Refused("1.25::DECIMAL(9,2) AS v", "1.25::DECIMAL(9,4) AS v", "Cast it to DECIMAL(9,2)"),
            new Refused("1 AS v", "'1' AS v", "Cast it to INTEGER"),
            new Refused("0.1::FLOAT AS v", "0.5::DOUBLE AS v", "Cast it to DOUBLE"),
            new Refused("1 AS v", "1 AS v, {'Δ': 1, 'δ': 2} AS s", "only in case"),
            new Refused("[1] AS v", "1 AS v", "Cast it to INTEGER[]"),
            new Refused("1 AS v", "1 AS Run_Key", "Rename it"));

    private static Map<String, Map<String, String>> files;
    private final Readers readers = LAKE.readers;

    /** Beside a list, a column takes the other writer. Repeated values take the dictionaries of both. */
    @BeforeAll
    static void publish() {
        LAKE.folder.call("namespace", "create", "types", "types-*").expect(0);
        String served = SERVED.stream()
                .map(type -> """
                        CREATE TABLE %1$s AS SELECT i %% 3 AS i, [NULL, %2$s, %3$s][i %% 3 + 1]::%4$s AS v FROM range(300) r(i);
                        CREATE TABLE %1$s_mixed AS SELECT *, [i] AS w FROM %1$s;
                        """.formatted(type.table(), Sql.literal(type.first), Sql.literal(type.second), type.type))
                .collect(joining());
        LAKE.folder.publish(
                "types-1",
                served
                        + tables("c", Lists.map(CHANGES, Change::first))
                        + tables("r", Lists.map(REFUSED, Refused::first)));
        // Without a look in between, the two could share a snapshot.
        LAKE.readers.call("pinned", "folder", "types");
        LAKE.folder.publish(
                "types-2",
                tables("c", Lists.map(CHANGES, Change::second)) + tables("r", Lists.map(REFUSED, Refused::second)));
        files = LAKE.folder.filesOf(List.of("types-1", "types-2"));
    }

    private static String tables(String prefix, List<String> selects) {
        StringBuilder sql = new StringBuilder();
        for (int i = 0; i < selects.size(); i++) {
            sql.append("CREATE TABLE %s%d AS SELECT %s;\n".formatted(prefix, i, selects.get(i)));
        }
        return sql.toString();
    }

    @Test
    void noKindOfTypeIsLeftOut() {
        assertThat(Stream.concat(
                                SERVED.stream().map(Served::type),
                                REFUSED.stream().map(type -> type.second.replaceAll("NULL::| AS v", "")))
                        .map(type -> type.replaceAll("\\(.*", "")
                                .replaceAll(".*\\[]", "LIST")
                                .replaceAll(".*]", "ARRAY")))
                .containsAll(Stream.of(Type.Kind.values()).map(Enum::name).toList());
    }

    @ParameterizedTest
    @FieldSource("SERVED")
    void bothReadTheType(Served type) {
        for (String table : List.of(type.table(), type.table() + "_mixed")) {
            assertBothRead(table, type.inSpark, type.inPython == null ? "i = 2" : type.inPython, "\"i\": 2");
        }
    }

    @ParameterizedTest
    @FieldSource("CHANGES")
    void bothReadAcrossTheChange(Change change) {
        assertBothRead("c" + CHANGES.indexOf(change), change.filter, change.filter, "types-1");
    }

    /** It does the same on a table that Spark has written. */
    @Test
    void pyicebergFiltersOlderNightsAsSparkDoes() {
        assertThat(readers.spark("SELECT * FROM folder.types.c0 WHERE v != 3")).isEmpty();
        assertThat(readers.pyiceberg("folder", "types.c0", "v != 3 AND v IS NOT NULL"))
                .isEmpty();
        List<String> rows = readers.pyiceberg("folder", "types.c0", "v != 3");
        ExpectedToFail.because(
                "it takes a missing column for unequal", () -> assertThat(rows).isEmpty());

        assertThat(readers.spark("SELECT * FROM folder.types.c6 WHERE v < 50000.00"))
                .hasSize(1);
        assertThat(readers.pyiceberg("folder", "types.c6", "v < 50.00")).hasSize(1);
        ExpectedToFail.because(
                "it casts a constant to each file's type",
                () -> assertThatCode(() -> readers.pyiceberg("folder", "types.c6", "v < 50000.00"))
                        .doesNotThrowAnyException());
    }

    private void assertBothRead(String table, String inSpark, String inPython, String markOfPassing) {
        List<String> rows = readers.call("files", files.get(table));
        List<String> passing = Lists.filter(rows, row -> row.contains(markOfPassing));
        assertThat(passing).hasSizeBetween(1, rows.size() - 1);
        assertThat(readers.spark("FROM folder.types." + table)).as("Spark").isEqualTo(rows);
        assertThat(readers.spark("SELECT * FROM folder.types." + table + " WHERE " + inSpark))
                .as("Spark's filter")
                .isEqualTo(passing);
        assertThat(readers.pyiceberg("folder", "types." + table, "true"))
                .as("pyiceberg")
                .isEqualTo(rows);
        assertThat(readers.pyiceberg("folder", "types." + table, inPython))
                .as("pyiceberg's filter")
                .isEqualTo(passing);
    }

    @ParameterizedTest
    @FieldSource("REFUSED")
    void bothAreRefusedWithTheCure(Refused refused) {
        String table = "r" + REFUSED.indexOf(refused);
        assertThatThrownBy(() -> readers.spark("FROM folder.types." + table))
                .hasMessageContainingAll("'types-2'", refused.cure);
        assertThatThrownBy(() -> readers.pyiceberg("folder", "types." + table, "true"))
                .hasMessageContaining(refused.cure);
        assertThat(readers.pyiceberg("folder", "types@after-types-1." + table, "true"))
                .hasSize(1);
    }

    @Test
    void statusNamesTheRefusedTables() {
        assertThat(LAKE.folder.call("status").json().path("namespaces").findValues("refused"))
                .anySatisfy(refused -> assertThat(refused).hasSameSizeAs(REFUSED));
    }
}
