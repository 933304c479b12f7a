package reckon.input;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Hashes;
import reckon.columns.RowFilter;
import reckon.input.scan.Scanner;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Source;

/** Random filters inside a scan, where they may be tested on codes, against the same filters after it. */
class FilterChainsTest extends InputFixture {
    private final Random random = new Random(5);

    @ParameterizedTest
    @ValueSource(strings = {"pyarrow-v1", "pyarrow-v2", "spark", "spark-v2"})
    void overSmallPagesWhoseDictionariesOverflow(String name) throws Exception {
        fixture(name);
        assertChains(input.pin("a.parquet"), 150);
    }

    @Test
    void overCodesOfManyWidthsInSeveralWindows() throws Exception {
        input.copy("""
                SELECT i AS id, hash(i) % 2 AS one, hash(i, 1) % 50 AS six, hash(i, 2) % 100 AS seven,
                    (hash(i, 3) % 2500)::INTEGER AS twelve, 'w' || hash(i, 4) % 5000 AS thirteen, i // 100 AS runs,
                    if(hash(i, 5) % 40 = 0, i % 7, 0) AS seldom, nullif(hash(i, 6) % 9, 0) AS gaps
                FROM range(70001) t(i)""", "a.parquet", "ROW_GROUP_SIZE 50000");
        assertChains(input.pin("a.parquet"), 40);
    }

    private void assertChains(Source source, int trials) {
        input.assertHasStocksRows(source);
        List<Column> all = Input.columns(source);
        for (int trial = 0; trial < trials; trial++) {
            List<RowFilter> filters = anyFilters(all);
            List<Column> outputs = Lists.filter(all, column -> column.name().equals("id") || random.nextInt(3) == 0);
            List<Batch> expected = new ArrayList<>();
            try (Scanner whole = scan(source, all, List.of())) {
                for (Batch batch = whole.next(); batch != null; batch = whole.next()) {
                    for (RowFilter filter : filters) {
                        int[] rows = new int[batch.rows()];
                        Batch tested = Batches.pick(batch, Batches.positions(filter.columns(), all));
                        batch = Batches.keep(batch, rows, filter.select(tested, rows));
                    }
                    expected.add(Batches.pick(batch, Batches.positions(outputs, all)));
                }
            }
            expected.removeIf(batch -> batch.rows() == 0);
            Input.assertSameRows(Input.rows(scan(source, outputs, filters)), Input.rows(Batches.stream(expected)));
        }
    }

    private List<RowFilter> anyFilters(List<Column> all) {
        List<Column> few = random.ints(3, 0, all.size()).mapToObj(all::get).toList();
        List<RowFilter> filters = new ArrayList<>();
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
            int width = random.nextInt(4) == 0 ? 2 : 1;
            List<Column> tested = random.ints(width, 0, few.size())
                    .mapToObj(few::get)
                    .distinct()
                    .toList();
            filters.add(new ByHash(
                    tested, random.nextLong(), List.of(10, 50, 90, 100).get(random.nextInt(4))));
        }
        return filters;
    }

    private Scanner scan(Source source, List<Column> columns, List<RowFilter> filters) {
        return Scanner.open(
                input.root.toString(), source, Input.wholeFiles(source), columns, filters, input.queries, true);
    }

    private record ByHash(List<Column> columns, long salt, int percent) implements RowFilter {
        @Override
        public int select(Batch batch, int[] selected) {
            long[] hashes = Hashes.ofRows(batch);
            int count = 0;
            for (int row = 0; row < batch.rows(); row++) {
                if (Math.floorMod(Hashes.mix(hashes[row] + salt), 100) < percent) {
                    selected[count++] = row;
                }
            }
            return count;
        }
    }
}
