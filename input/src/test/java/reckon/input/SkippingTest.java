package reckon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.input.scan.Scanner;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Expr.Comparison;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.sql.write.SqlWriter;

/** Row groups whose bounds rule out a filter are not read, and the result is that of stock DuckDB. */
class SkippingTest extends InputFixture {
    private static final int GROUP = 2048;
    private static final int ROWS = 4 * GROUP;

    /** Each value is that of the first row of the third group. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            i - 5000                                   ; -904
            CAST(i - 5000 AS SMALLINT)                 ; -904
            CAST(i - 5000 AS DECIMAL(12,2))            ; -904
            DATE '1960-01-01' + CAST(i AS INTEGER)     ; 1971-03-20
            make_timestamp_ms(1000 * i)                ; 1970-01-01 01:08:16
            make_timestamp_ms(1000 * i)::TIMESTAMP_MS  ; 1970-01-01 01:08:16
            if(i < 4096, 'a', 'é') || (10000 + i)      ; é14096
            """)
    void onlyGroupsThatMayPassAreRead(String value, String middle) throws Exception {
        Source source = write(value);
        assertThat(testedRows(source, compare(source, Comparison.EQUAL, middle)))
                .isEqualTo(GROUP);
        assertThat(testedRows(source, compare(source, Comparison.LESS, middle))).isEqualTo(2 * GROUP);
        assertThat(testedRows(source, compare(source, Comparison.LESS_OR_EQUAL, middle)))
                .isEqualTo(3 * GROUP);
        assertThat(testedRows(source, compare(source, Comparison.GREATER, middle)))
                .isEqualTo(2 * GROUP);
        assertThat(testedRows(source, compare(source, Comparison.NOT_EQUAL, middle)))
                .isEqualTo(ROWS);
    }

    @Test
    void listsCastsAndNullsKeepTheirRows() throws Exception {
        Source source = write("if(i % 7 = 3, NULL, TIMESTAMP '2027-01-01' + to_minutes(i))");
        Type date = Type.of(Type.Kind.DATE);
        Expr day = new Expr.Cast(value(source).ref(), date, false);
        Expr days =
                new Expr.In(day, List.of(new Expr.Literal(date, "2027-01-01"), new Expr.Literal(date, "2027-01-06")));
        assertThat(testedRows(source, days)).isEqualTo(2 * GROUP);
        assertThat(testedRows(source, new Expr.Not(days))).isEqualTo(ROWS);
        assertThat(testedRows(source, Expr.or(List.of(days, new Expr.IsNull(day)))))
                .isEqualTo(ROWS);
    }

    @Test
    void floatsAreAlwaysReadSinceBoundsLeaveOutNan() throws Exception {
        Source source = write("if(i = 5, 'nan', CAST(i AS DOUBLE))");
        assertThat(testedRows(source, compare(source, Comparison.GREATER, "8000")))
                .isEqualTo(ROWS);
    }

    @Test
    void aFolderNameRulesOutItsFiles() throws Exception {
        input.copy("FROM range(3)", "t/value=1/a.parquet");
        input.copy("FROM range(5)", "t/value=2/a.parquet");
        Source source = input.pin("t/*/*.parquet");
        assertThat(testedRows(source, compare(source, Comparison.EQUAL, "2"))).isEqualTo(5);
    }

    /** The footer has the greatest value twice, and one of them loses a bit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsThatTheFooterContradictsRuleNothingOut(boolean text) throws Exception {
        Path file = input.copy(
                "SELECT %s AS value FROM range(4) t(i)".formatted(text ? "'zzz' || i" : 0x41424330 + " + i"),
                "a.parquet");
        String bytes = Files.readString(file, ISO_8859_1);
        int at = bytes.lastIndexOf(text ? "zzz3" : "3CBA") + (text ? 3 : 0);
        Files.writeString(file, bytes.substring(0, at) + "2" + bytes.substring(at + 1), ISO_8859_1);
        Source source = input.pin("a.parquet");
        Expr last = compare(source, Comparison.EQUAL, text ? "zzz3" : Integer.toString(0x41424333));
        assertThat(input.scan(
                        source,
                        Input.pieces(source),
                        Input.columns(source),
                        List.of(RowFilters.compile(last).orElseThrow())))
                .hasSize(1);
    }

    /** The footer ends with an order for each of the two columns. Either the second is unknown, or the list is another field. */
    @ParameterizedTest
    @CsvSource({"5, 144", "0, 224"})
    void boundsWithoutAKnownOrderRuleNothingOut(int offset, int bits) throws Exception {
        write("'town ' || (10000 + i)");
        Path file = input.root.resolve("a.parquet");
        byte[] bytes = Files.readAllBytes(file);
        int at = new String(bytes, ISO_8859_1).lastIndexOf(new String(new char[] {0x19, 0x2c, 0x1c, 0, 0, 0x1c, 0, 0}));
        bytes[at + offset] = (byte) (bytes[at + offset] & 0xf | bits);
        Files.write(file, bytes);
        Source source = input.pin("a.parquet");
        assertThat(testedRows(source, compare(source, Comparison.EQUAL, "town 10001")))
                .isEqualTo(ROWS);
    }

    private Source write(String value) throws Exception {
        input.copy(
                "SELECT i, " + value + " AS value FROM range(" + ROWS + ") t(i)",
                "a.parquet",
                "ROW_GROUP_SIZE " + GROUP);
        return input.pin("a.parquet");
    }

    private static Column value(Source source) {
        return Input.columns(source, "value").getFirst();
    }

    private static Expr compare(Source source, Comparison comparison, String text) {
        return new Expr.Compare(
                comparison, value(source).ref(), new Expr.Literal(value(source).type(), text));
    }

    /** How many rows reach the filter. */
    private int testedRows(Source source, Expr predicate) {
        Counting filter = new Counting(RowFilters.compile(predicate).orElseThrow(), new ArrayList<>());
        Scanner scanner = Scanner.open(
                input.root.toString(),
                source,
                Input.wholeFiles(source),
                Input.columns(source),
                List.of(filter),
                input.queries,
                true);
        String test = SqlWriter.expression(
                predicate.substitute(column -> new Expr.Template(List.of("value"), List.of(), column.type())), 0);
        Input.assertSameRows(
                Input.rows(scanner),
                input.expected(
                        source,
                        "FROM (FROM " + input.stockReader(source.spec()) + ") WHERE coalesce(" + test + ", false)"));
        assertThat(scanner.inputRows()).isEqualTo(source.rows());
        return filter.windows().stream().mapToInt(rows -> rows).sum();
    }

    private record Counting(RowFilter filter, List<Integer> windows) implements RowFilter {
        @Override
        public List<Column> columns() {
            return filter.columns();
        }

        @Override
        public int select(Batch batch, int[] selected) {
            windows.add(batch.rows());
            return filter.select(batch, selected);
        }

        @Override
        public boolean mayPass(Batch bounds) {
            return filter.mayPass(bounds);
        }
    }
}
