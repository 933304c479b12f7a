package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.Hashes;
import reckon.columns.RowFilter;
import reckon.plan.Column;
import reckon.plan.ReckonException;
import reckon.plan.Source;

/** A filter that is tested on packed codes must pass the rows that it passes when they are read. */
class FilterOnCodesTest extends InputFixture {
    private static final int ROWS = 70_003;

    /** Passes about half of the values, whatever their type. */
    private static final class Half implements RowFilter {
        private final Column column;
        private final boolean fixed;
        private int tested;

        Half(Column column, boolean fixed) {
            this.column = column;
            this.fixed = fixed;
        }

        @Override
        public List<Column> columns() {
            return List.of(column);
        }

        @Override
        public boolean isFixed() {
            return fixed;
        }

        @Override
        public int select(Batch batch, int[] selected) {
            tested += batch.rows();
            long[] hashes = Hashes.ofRows(batch);
            int count = 0;
            for (int row = 0; row < hashes.length; row++) {
                selected[count] = row;
                count += (int) (hashes[row] & 1);
            }
            return count;
        }
    }

    @Test
    void testsOnlyTheWordsOfASmallDictionary() throws Exception {
        input.copy("""
                SELECT i, 7 AS one, hash(i) % 2 AS two, 'w' || hash(i) % 5 AS five, 'w' || hash(i) % 13 AS thirteen,
                    DATE '2020-01-01' + (hash(i) % 30)::INTEGER AS days, hash(i) % 60 AS sixty,
                    CASE WHEN i % 1000 < 777 THEN i // 333 % 9 ELSE hash(i) % 9 END AS runs,
                    hash(i) % 100 AS many, nullif(hash(i) % 5, 0) AS missing, hash(i) % 2 = 0 AS flag
                FROM range(""" + ROWS + ") t(i)", "a.parquet", "ROW_GROUP_SIZE 40000");
        Source source = input.pin("a.parquet");
        for (Column column : Input.columns(source)) {
            boolean read = List.of("i", "missing", "flag").contains(column.name());
            int words = column.name().equals("many") ? 200 : 120;
            assertThat(testedRows(source, column)).as(column.name()).isBetween(read ? ROWS : 1, read ? ROWS : words);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"pyarrow-v1", "pyarrow-v2", "spark", "spark-v2"})
    void agreesOnOtherWritersSmallPages(String name) throws Exception {
        fixture(name);
        Source source = input.pin("a.parquet");
        Input.columns(source).forEach(column -> testedRows(source, column));
    }

    @Test
    void refusesACodeOutsideTheDictionaryThoughTheColumnIsNotRead() throws Exception {
        Path file =
                input.copy("SELECT hash(i) % 5 AS five FROM range(9000) t(i)", "a.parquet", "COMPRESSION uncompressed");
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] = -1;
        Files.write(file, bytes);
        Source source = input.pin("a.parquet");
        List<RowFilter> filters = List.of(new Half(Input.columns(source).getFirst(), true));
        assertThatThrownBy(() -> input.scan(source, Input.wholeFiles(source), List.of(), filters))
                .isInstanceOf(ReckonException.class)
                .hasMessageContaining("in column five, a code lies outside its dictionary");
    }

    private int testedRows(Source source, Column column) {
        Half onCodes = new Half(column, true);
        Input.assertSameRows(scan(source, onCodes), scan(source, new Half(column, false)));
        return onCodes.tested;
    }

    private List<String> scan(Source source, Half filter) {
        List<Column> columns = Input.columns(source).stream()
                .filter(column -> column.id() == 0 || column.equals(filter.column))
                .toList();
        return input.scan(source, Input.wholeFiles(source), columns, List.of(filter));
    }
}
