package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.plan.Lists;
import reckon.plan.Type;

class DeferredTest {
    @ParameterizedTest
    @MethodSource("reckon.columns.VectorsTest#seeds")
    void anyRowsOfAnyPagesAreThoseThatWereWritten(int seed) {
        Table table = Table.awkward(seed);
        check(table.batches(), table.rows(), table.random);
    }

    @Test
    void readsSomePlainStringsAndNumbersWithFewOrOnlyNulls() {
        List<Type> types = List.of(Type.VARCHAR, Type.VARCHAR, Type.BIGINT, Type.BIGINT, Type.VARCHAR);
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(Hashes.mix(seed));
            double missing = List.of(0.0, 0.01, 0.5, 1.0).get(seed % 4);
            int unusedBits = seed % 64;
            List<List<Object>> rows = new ArrayList<>();
            List<Batch> pages = new ArrayList<>();
            while (pages.size() < 5) {
                List<List<Object>> page = IntStream.range(0, 1 + random.nextInt(seed % 3 == 0 ? 1500 : 200))
                        .mapToObj(_ -> Arrays.<Object>asList(
                                Long.toHexString(random.nextLong() >>> random.nextInt(50)),
                                Long.toString(random.nextLong(), 36).repeat(1 + random.nextInt(3)),
                                random.nextDouble() < missing ? null : random.nextLong() >> unusedBits,
                                7L,
                                random.nextDouble() < missing ? null : "word " + random.nextInt(5)))
                        .toList();
                Batch batch = Rows.batch(types, page, random);
                List<Vector> vectors = new ArrayList<>(batch.vectors());
                IntStream.of(0, 1).forEach(i -> vectors.set(i, Vectors.plain(vectors.get(i), page.size())));
                pages.add(new Batch(page.size(), vectors));
                rows.addAll(page);
            }
            check(pages, rows, random);
        }
    }

    @Test
    void heldRowsKeepNoMoreThanTheyWouldTake() {
        long[] values = new Random(1).longs(10_000, 0, 256).toArray();
        byte[] page = Pages.encode(new Batch(values.length, Collections.nCopies(4, new Vector.Longs(values, null))));
        Batch all = Objects.requireNonNull(Pages.decode(List.of(page).iterator(), new int[] {0, 1, 2, 3}, 1)
                .next());
        assertThat(Deferred.heldBytes(Deferred.toHold(all))).isBetween(40_000L, 41_000L);
        assertThat(Deferred.madeBytes(all)).isEqualTo(320_000);
        Batch few = Deferred.select(all, IntStream.range(0, 10).toArray(), 10);
        assertThat(Deferred.heldBytes(Deferred.toHold(few))).isLessThan(1000);
    }

    @Test
    void rowsToRereadNeedTheirShortPagesNoLongerAndStayNarrow() {
        long[] values = new Random(1)
                .longs(100, 0, 256)
                .map(value -> 5_000_000 + 1000 * value)
                .toArray();
        byte[] page = Pages.encode(new Batch(values.length, List.of(new Vector.Longs(values, null))));
        Batch read = Objects.requireNonNull(
                Pages.decode(Collections.nCopies(40, page).iterator(), new int[] {0}, 4000)
                        .next());
        Batch held = Deferred.toReread(read);
        List<List<Object>> rows = Rows.of(read);
        Arrays.fill(page, (byte) 0);
        assertThat(Deferred.heldBytes(held)).isBetween(4000L, 4100L);
        assertThat(Rows.of(held)).isEqualTo(rows);
    }

    @Test
    void aLongValueThatIsTakenManyTimesCountsEachTime() {
        List<String> texts = new ArrayList<>(Collections.nCopies(1000, "short"));
        texts.set(0, "long".repeat(250));
        Batch table = new Batch(texts.size(), List.of(Vectors.strings(texts)));
        BatchBuffer buffer = new BatchBuffer();
        buffer.add(Deferred.gather(table, new int[2000], 2000, false));
        assertThat(buffer.bytes()).isGreaterThan(2_000_000);
    }

    private static void check(List<Batch> written, List<List<Object>> rows, Random random) {
        int width = rows.isEmpty() ? 0 : rows.getFirst().size();
        int[] backwards = IntStream.range(0, width).map(i -> width - 1 - i).toArray();
        BatchStream read =
                Pages.decode(Lists.map(written, Pages::encode).iterator(), backwards, 1 + random.nextInt(900));
        int from = 0;
        for (Batch batch = read.next(); batch != null; batch = read.next()) {
            checkSelections(Batches.pick(batch, backwards), rows.subList(from, from + batch.rows()), random);
            checkSelections(
                    Deferred.toReread(Batches.pick(batch, backwards)), rows.subList(from, from + batch.rows()), random);
            from += batch.rows();
        }
        assertThat(from).isEqualTo(rows.size());
    }

    /** Selects again and again until no row is left, with a column added or the rows held in between. */
    private static void checkSelections(Batch batch, List<List<Object>> rows, Random random) {
        try (Scratch scratch = Scratch.open()) {
            assertThat(Rows.of(scratch.view(batch))).isEqualTo(rows);
        }
        assertThat(Rows.of(Deferred.toHold(batch))).isEqualTo(rows);
        assertThat(Rows.of(Deferred.toReread(batch))).isEqualTo(rows);
        if (rows.isEmpty()) {
            return;
        }
        double share = random.nextDouble() / (random.nextBoolean() ? 1 : 10);
        int[] chosen = IntStream.range(0, rows.size())
                .filter(_ -> random.nextDouble() < share)
                .toArray();
        Batch from = random.nextBoolean() ? Deferred.toHold(batch) : batch;
        Batch selected = Deferred.select(from, Arrays.copyOf(chosen, rows.size()), chosen.length);
        checkSelections(
                Batches.extend(selected, List.of(selected.vector(0))),
                Arrays.stream(chosen)
                        .mapToObj(rows::get)
                        .map(row -> Stream.concat(row.stream(), row.stream().limit(1))
                                .toList())
                        .toList(),
                random);
    }
}
