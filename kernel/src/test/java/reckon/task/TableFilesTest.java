package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.output.ParquetWriter;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.write.SqlWriter;

/** Our files must hold the schema, the rows and the ranges of those that DuckDB writes. */
class TableFilesTest {
    private record Values(Type type, String sql) {}

    private static final List<Values> FLAT = List.of(
            of(Kind.BOOLEAN, "i % 3 = 0"),
            of(Kind.TINYINT, "i % 256 - 128"),
            of(Kind.SMALLINT, "nullif(i % 9, 4) * 999"),
            of(Kind.INTEGER, "[2147483647, -2147483648][i % 2 + 1]"),
            of(Kind.INTEGER, "[536870911, -536870912][i * i % 7 % 2 + 1]"),
            of(Kind.BIGINT, "i // 1000"),
            of(Kind.BIGINT, "hash(i) >> (10 + i // 128 % 50)::UBIGINT"),
            of(Kind.BIGINT, "hash(i)::HUGEINT - 9223372036854775808"),
            of(Kind.BIGINT, "NULL"),
            of(Kind.UTINYINT, "i % 256"),
            of(Kind.USMALLINT, "65535 - i % 9"),
            of(Kind.FLOAT, "['nan'::DOUBLE, '-0.0', i / 7, NULL][i % 4 + 1]"),
            of(Kind.DOUBLE, "['nan'::DOUBLE, '-0.0', i / 7, '-inf'][i % 4 + 1]"),
            new Values(Type.decimal(4, 1), "(i % 999 - 500) / 10"),
            new Values(Type.decimal(18, 2), "CASE WHEN i > 1100 THEN (i - 2500) * 1000.01 END"),
            new Values(Type.decimal(38, 4), "(nullif(i, 1) - 2500) * 10000000000000000000000.0001"),
            of(Kind.DATE, "CASE WHEN i = 5 THEN 'infinity' ELSE DATE '1965-01-01' + i::INTEGER END"),
            of(Kind.TIMESTAMP, "make_timestamp((i - 99) * 1000001001)"),
            of(Kind.TIMESTAMPTZ, "to_timestamp(i * 1001)"),
            of(Kind.VARCHAR, "'one'"),
            of(Kind.VARCHAR, "nullif(repeat('é', i % 11) || i % 40, '0')"),
            of(Kind.VARCHAR, "CASE WHEN i % 5 = 0 THEN '' ELSE 'é' || i END"),
            of(Kind.BLOB, "unhex(left(md5(i::VARCHAR), 2 * (i % 3)))"),
            // A dictionary in the first row group, and too wide for one in the second.
            of(
                    Kind.BIGINT,
                    "CASE WHEN i < 499000 THEN nullif((hash(i) % 999 + 1) ** -1 * 999 // 1, 2) * -70 ELSE i * 999 END"),
            of(Kind.INTEGER, "[-5, 7, 7, 7, 200000][(hash(i) % 5)::INT + 1]"),
            of(Kind.TIMESTAMP, "make_timestamp((i % 300 * 9 + hash(i) % 3)::BIGINT * 1000000)"));
    private static final List<Values> OTHERS = List.of(
            of(Kind.UBIGINT, "hash(i)"),
            of(Kind.UUID, "md5(i::VARCHAR)"),
            of(Kind.TIME, "TIME '00:00:00' + to_microseconds(i)"),
            new Values(Type.listOf(Type.VARCHAR), "['a', NULL, i::VARCHAR]"));

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 129, 3000, 500_000})
    void flatColumns(int rows) throws SQLException {
        assertThat(ParquetWriter.supports(compare(FLAT, rows).columns())).isTrue();
        // DuckDB takes a file's ranges on trust, so a wrong one would lose rows.
        String ranges = "SELECT column_id, min(stats_min_value::HUGEINT), max(stats_max_value::HUGEINT),"
                + " sum(stats_null_count) FROM parquet_metadata(%s) WHERE column_id BETWEEN 1 AND 10 GROUP BY 1";
        String texts = "SELECT column_id, min(stats_min_value), max(stats_max_value)"
                + " FROM parquet_metadata(%s) WHERE column_id BETWEEN 19 AND 21 GROUP BY 1";
        Stream.of(ranges, texts).forEach(this::assertSame);
    }

    @ParameterizedTest
    @CsvSource({"1000000, PLAIN", "2000, RLE_DICTIONARY"})
    void longTextsGetADictionaryOnlyIfTheyRepeat(int words, String encoding) throws SQLException {
        String text =
                "CASE WHEN i %% 11 > 0 THEN repeat('same ', i %% %d %% 3) || md5((i %% %d)::VARCHAR) || ' was left at the gate' END"
                        .formatted(words, words);
        compare(List.of(of(Kind.VARCHAR, text)), 50_000);
        assertSame(
                "SELECT min(stats_min_value), max(stats_max_value), sum(stats_null_count) FROM parquet_metadata(%s)");
        String coded = "SELECT DISTINCT contains(encodings, 'RLE_DICTIONARY') FROM parquet_metadata(%s)"
                .formatted(file("ours/*.parquet"));
        assertThat(Plans.rows(coded, List.of(folder)))
                .isEqualTo(Plans.rows("SELECT " + !encoding.equals("PLAIN"), List.of(folder)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void otherColumns(int rows) throws SQLException {
        assertThat(ParquetWriter.supports(compare(OTHERS, rows).columns())).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "hash(i) >> 24, DELTA_BINARY_PACKED, 5.15",
        "'CASE WHEN hash(i) % 10 = 0 THEN hash(i + 1) % 200 * 1000 + 1 ELSE 77 END', RLE_DICTIONARY, 0.3",
        "(i % 300 * 9 + hash(i) % 3) * 1000000 + i // 300, DELTA_BINARY_PACKED, 0.9"
    })
    void integersTakeTheirSmallestForm(String values, String encoding, double mostBytes) throws SQLException {
        compare(List.of(of(Kind.BIGINT, values)), 100_000);
        String chunk =
                "SELECT contains(encodings, %s), total_compressed_size < %s * num_values FROM parquet_metadata(%s)"
                        .formatted(Sql.literal(encoding), mostBytes, file("ours/*.parquet"));
        assertThat(Plans.rows(chunk, List.of(folder))).isEqualTo(Plans.rows("SELECT true, true", List.of(folder)));
    }

    private Rel compare(List<Values> values, int rows) throws SQLException {
        Plans plans = new Plans();
        Rel table = plans.generate(
                rows,
                Sql.commas(values, Values::sql),
                values.stream().map(Values::type).toArray(Type[]::new));
        try (LocalExecution execution = new LocalExecution(folder.resolve("scratch"), 1);
                Connection duck = Databases.open(Databases.Settings.reading(List.of(folder)))) {
            execution.run(plans.stage(1, plans.write("ours", table)), folder, folder);
            String named =
                    Sql.commas(table.columns(), column -> Sql.name(column) + " AS " + Sql.identifier(column.name()));
            String select = new SqlWriter(_ -> Optional.empty(), 0).select(table);
            Databases.execute(duck, "COPY (SELECT " + named + " FROM (" + select + ")) TO " + file("theirs.parquet"));
        }
        assertSame("FROM read_parquet(%s)");
        assertSame("SELECT name, type, type_length, converted_type, scale, precision, logical_type, duckdb_type"
                + " FROM parquet_schema(%s) WHERE column_id > 0");
        return table;
    }

    private void assertSame(String query) {
        assertThat(Plans.rows(query.formatted(file("ours/*.parquet")), List.of(folder)))
                .isEqualTo(Plans.rows(query.formatted(file("theirs.parquet")), List.of(folder)));
    }

    private String file(String name) {
        return Sql.literal(folder + "/" + name);
    }

    private static Values of(Kind kind, String sql) {
        return new Values(Type.of(kind), sql);
    }
}
