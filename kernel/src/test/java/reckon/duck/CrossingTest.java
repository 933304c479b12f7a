package reckon.duck;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.database.Databases;

class CrossingTest {
    private static final int ROWS = 5000;

    @AutoClose
    private final Database database = Database.open(Databases.Settings.reading(List.of()));

    record Values(Type type, String sql) {}

    static Stream<Values> values() {
        Type pair = nested(Kind.STRUCT, "STRUCT(a INTEGER, \"b c\" VARCHAR)", Type.INTEGER, Type.VARCHAR);
        Type triple = nested(Kind.ARRAY, "VARCHAR[3]", Type.VARCHAR);
        Type texts = Type.listOf(Type.VARCHAR);
        return Stream.of(
                of(Kind.BOOLEAN, "i % 3 = 0"),
                of(Kind.TINYINT, "i % 256 - 128"),
                of(Kind.SMALLINT, "i * 13 - 32768"),
                of(Kind.INTEGER, "i * 800000 - 2147483648"),
                of(Kind.BIGINT, "(i - 2500) * 3000000000000000"),
                of(Kind.HUGEINT, "(i - 2500) * 30000000000000000000000000000001"),
                of(Kind.UTINYINT, "i % 256"),
                of(Kind.USMALLINT, "65535 - i"),
                of(Kind.UINTEGER, "4294967295 - i"),
                of(Kind.UBIGINT, "18446744073709551615 - i"),
                of(Kind.UHUGEINT, "340282366920938463463374607431768211455::UHUGEINT - i::UHUGEINT"),
                of(Kind.FLOAT, "['nan'::DOUBLE, '-0.0', 'inf', i / 7, 1e-42][i % 5 + 1]"),
                of(Kind.DOUBLE, "['nan'::DOUBLE, '-0.0', '-inf', i / 7][i % 4 + 1]"),
                new Values(Type.decimal(4, 1), "(i - 2500) / 10"),
                new Values(Type.decimal(9, 2), "(i - 2500) * 100.01"),
                new Values(Type.decimal(18, 3), "(i - 2500) * 100000000.001"),
                new Values(Type.decimal(38, 4), "(i - 2500) * 10000000000000000000000.0001"),
                of(Kind.DATE, "DATE '1965-01-01' + i::INTEGER"),
                of(Kind.TIME, "TIME '00:00:00.5' + to_seconds(i)"),
                of(Kind.TIMETZ, "TIMETZ '00:00:00-05:30' + to_seconds(i)"),
                of(Kind.TIMESTAMP_S, "make_timestamp(i * 1000000000)"),
                of(Kind.TIMESTAMP_MS, "make_timestamp(i * 1000001000)"),
                of(Kind.TIMESTAMP, "make_timestamp((i - 99) * 1000001001)"),
                of(Kind.TIMESTAMP_NS, "make_timestamp_ns(i * 1000001001)"),
                of(Kind.TIMESTAMPTZ, "to_timestamp(i * 100001)"),
                of(Kind.INTERVAL, "to_months((i - 9)::INTEGER) - to_days(i::INTEGER) + to_seconds(i)"),
                of(Kind.UUID, "md5(i::VARCHAR)"),
                of(Kind.VARCHAR, "repeat('é', i % 11) || repeat('x', i % 4)"),
                of(Kind.BLOB, "unhex(left(md5(i::VARCHAR), 2 * (i % 17)))"),
                new Values(texts, "[nullif(repeat('a', j), 'aa') FOR j IN range(i % 20)]"),
                new Values(Type.listOf(texts), "[[repeat('b', j), NULL] FOR j IN range(i % 3)] || [NULL, []]"),
                new Values(Type.listOf(Type.INTEGER), "[]"),
                new Values(pair, "row(nullif(i % 5, 0), repeat('c', i % 30))"),
                new Values(Type.listOf(pair), "[row(i, 'long enough to be elsewhere'), NULL]"),
                new Values(triple, "[repeat('d', i % 20), NULL, i::VARCHAR]"),
                new Values(Type.listOf(triple), "[['x', NULL, repeat('d', i % 20)], NULL]"),
                new Values(
                        nested(Kind.STRUCT, "STRUCT(t VARCHAR[3], l VARCHAR[])", triple, texts),
                        "row(['a', 'b', i::VARCHAR], ['c'])"),
                new Values(
                        nested(Kind.MAP, "MAP(VARCHAR, INTEGER)", Type.VARCHAR, Type.INTEGER),
                        "MAP {'k' || i: i, 'a key that is long': NULL}"));
    }

    @ParameterizedTest
    @MethodSource("values")
    void valuesComeBackAsTheyLeft(Values values) {
        String type = values.type().sql();
        String select = "SELECT CASE WHEN i % 7 <> 3 THEN CAST(" + values.sql() + " AS " + type
                + ") END AS v FROM range(" + ROWS + ") t(i)";
        if (type.contains("[3]")) {
            // DuckDB has no CASE for arrays.
            select = "SELECT CAST(CASE WHEN i % 7 <> 3 THEN " + values.sql() + " END AS " + type + ") AS v FROM range("
                    + ROWS + ") t(i)";
        }
        List<Type> types = List.of(values.type());
        Batch out = Batches.collect(database.query(select, types), types);

        List<String> expected = texts("(" + select + ")", List.of());
        assertThat(expected).hasSize(ROWS);
        assertThat(texts(Input.table(0), List.of(input(values.type(), out)))).isEqualTo(expected);
    }

    @Test
    void numbersFollowTheContractOfVectors() {
        List<Type> types = List.of(Type.of(Kind.UTINYINT), Type.INTEGER, Type.of(Kind.FLOAT), Type.BIGINT);
        Batch row = Batches.collect(
                database.query("SELECT 255::UTINYINT, -1, 1.5::FLOAT, nullif(i + 9, 9) FROM range(1) t(i)", types),
                types);
        assertThat(row.vectors().stream().map(vector -> ((Vector.Longs) vector).values()[0]))
                .containsExactly(255L, -1L, Double.doubleToLongBits(1.5), 0L);
    }

    @Test
    void dictionariesOfAnySizeGoIn() {
        for (int size : List.of(1, 3, 100_000)) {
            List<String> words = IntStream.range(0, size)
                    .mapToObj(i -> i + "w".repeat(20 - i % 3 * 10))
                    .toList();
            int[] codes = IntStream.range(0, ROWS).map(row -> row * 31 % size).toArray();
            boolean[] nulls = new boolean[ROWS];
            nulls[2500] = true;
            Batch batch = new Batch(ROWS, List.of(new Vector.Dictionary(codes, Vectors.strings(words), size, nulls)));

            assertThat(texts(Input.table(0), List.of(input(Type.VARCHAR, batch))))
                    .isEqualTo(IntStream.range(0, ROWS)
                            .mapToObj(row -> nulls[row] ? "null" : words.get(codes[row]))
                            .toList());
        }
    }

    private static Input input(Type type, Batch batch) {
        return Input.once(List.of("v"), List.of(type), Batches.stream(List.of(batch)));
    }

    private List<String> texts(String table, List<Input> inputs) {
        List<Type> text = List.of(Type.VARCHAR);
        Batch batch = Batches.collect(database.prepare("SELECT v::VARCHAR FROM " + table, text, inputs), text);
        List<String> texts = new ArrayList<>();
        for (int row = 0; row < batch.rows(); row++) {
            texts.add(batch.vector(0).isNull(row) ? "null" : Vectors.text(batch.vector(0), row));
        }
        return texts;
    }

    private static Values of(Kind kind, String sql) {
        return new Values(Type.of(kind), sql);
    }

    private static Type nested(Kind kind, String sql, Type... children) {
        return new Type(kind, sql, 0, 0, List.of(children));
    }
}
