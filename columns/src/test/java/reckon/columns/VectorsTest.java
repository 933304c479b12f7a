package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class VectorsTest {
    static IntStream seeds() {
        return IntStream.range(0, 4 * Domain.ALL.size());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void joinsBatchesOfAnyForm(int seed) {
        Table table = Table.awkward(seed);
        assertThat(Rows.of(Batches.collect(Batches.stream(table.batches()), table.types())))
                .isEqualTo(table.rows());
        assertThat(Rows.of(Batches.coalesce(Batches.stream(table.batches()), 100)))
                .isEqualTo(table.rows());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void copiesChosenRows(int seed) {
        Table table = new Table(new Random(seed), Domain.ALL, 1 + seed);
        List<List<Object>> rows = table.rows();
        Batch batch = table.batch();
        int[] positions = table.random.ints(50, 0, rows.size()).toArray();
        assertThat(Rows.of(Batches.gather(batch, positions, 40)))
                .isEqualTo(Arrays.stream(positions, 0, 40).mapToObj(rows::get).toList());

        int from = positions[0];
        int count = table.random.nextInt(rows.size() - from + 1);
        assertThat(Rows.of(Batches.slice(batch, from, count))).isEqualTo(rows.subList(from, from + count));

        List<Vector> constants =
                batch.vectors().stream().map(v -> Vectors.repeat(v, from, 3)).toList();
        assertThat(Rows.of(new Batch(3, constants))).isEqualTo(Collections.nCopies(3, rows.get(from)));

        List<Object> nullRow = Collections.nCopies(table.types().size(), null);
        List<Vector> padded = batch.vectors().stream()
                .map(v -> Vectors.gatherOrNull(v, new int[] {-1, from}, 2))
                .toList();
        Batch nulls = new Batch(
                1, table.types().stream().map(type -> Vectors.nulls(type, 1)).toList());
        assertThat(Rows.of(Batches.concatenate(List.of(new Batch(2, padded), nulls))))
                .isEqualTo(List.of(nullRow, rows.get(from), nullRow));
    }

    @Test
    void mergesTheDictionariesOfManySmallPages() {
        List<Batch> pages = new ArrayList<>();
        for (int page = 0; page < 1000; page++) {
            int[] codes = IntStream.range(0, 100).map(row -> row % 2).toArray();
            Vector.Bytes words = Vectors.strings(List.of("word" + page % 7, "word" + page % 5));
            pages.add(new Batch(100, List.of(new Vector.Dictionary(codes, words, 2, null))));
        }
        Batch joined = Batches.concatenate(pages);
        assertThat(((Vector.Dictionary) joined.vector(0)).size()).isEqualTo(7);
        assertThat(Rows.of(joined)).isEqualTo(Rows.of(Batches.stream(pages)));
    }

    @Test
    void aBufferDoesNotHoldALargeDictionaryForAFewRows() {
        Vector.Bytes words = Vectors.strings(
                IntStream.range(0, 100_000).mapToObj(i -> "word" + i).toList());
        BatchBuffer buffer = new BatchBuffer();
        buffer.add(new Batch(2, List.of(new Vector.Dictionary(new int[] {7, 99_999}, words, 100_000, null))));
        assertThat(buffer.bytes()).isLessThan(100);
        assertThat(Rows.of(buffer.take())).isEqualTo(List.of(List.of("word7"), List.of("word99999")));
    }
}
