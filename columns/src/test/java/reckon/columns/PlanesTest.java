package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Type;

class PlanesTest {
    private static final int ROWS = 1500;

    @RepeatedTest(65)
    void everyWidthComesBackWholeOrInPart(RepetitionInfo repetition) {
        int bits = repetition.getCurrentRepetition() - 1;
        Random random = new Random(bits);
        List<Vector> vectors = new ArrayList<>(List.of(numbers(random, 40, 1, 0), words(random)));
        for (long step : new long[] {1, 1000, 1L << (Long.SIZE - bits), 1L << (Long.SIZE - 1 - bits)}) {
            for (double nullShare : new double[] {0, 0.01, 0.9, 1}) {
                vectors.add(numbers(random, bits, step, nullShare));
            }
        }
        Batch sent = new Batch(ROWS, vectors);
        List<byte[]> pages = route(sent, bits % 2 == 0 ? 2 : 30);

        List<List<Object>> received = new ArrayList<>();
        BatchStream read = Pages.decode(
                pages.iterator(), IntStream.range(0, vectors.size()).toArray(), 1000);
        for (Batch batch = read.next(); batch != null; batch = read.next()) {
            List<List<Object>> all = Rows.of(Deferred.toHold(batch));
            received.addAll(all);
            Batch together = Deferred.toReread(batch);
            assertThat(Rows.of(together)).isEqualTo(all);
            for (double share : new double[] {0.05, 0.9}) {
                int[] some = IntStream.range(0, batch.rows())
                        .filter(_ -> random.nextDouble() < share)
                        .toArray();
                assertThat(Rows.of(Deferred.select(batch, some, some.length)))
                        .isEqualTo(Rows.of(Deferred.select(together, some, some.length)))
                        .isEqualTo(IntStream.of(some).mapToObj(all::get).toList());
            }
        }
        assertThat(Rows.counted(received)).isEqualTo(Rows.counted(Rows.of(sent)));
        assertThat(pages.stream()
                        .flatMap(page -> Rows.of(Pages.decode(page)).stream())
                        .toList())
                .isEqualTo(received);
    }

    @Test
    void narrowColumnsShareTheirBytes() {
        Random random = new Random(1);
        List<Vector> vectors =
                List.of(numbers(random, 40, 1, 0), numbers(random, 30, 1000, 0), numbers(random, 9, 1, 0.1));
        assertThat(route(new Batch(ROWS, vectors), 3).stream()
                        .mapToInt(page -> page.length)
                        .sum())
                .isBetween(ROWS * 11, ROWS * 11 + 3 * 80);
    }

    private static Vector numbers(Random random, int bits, long step, double nullShare) {
        long base = random.nextBoolean() ? Long.MIN_VALUE : random.nextInt();
        boolean[] nulls = Vectors.nullsWhere(ROWS, _ -> random.nextDouble() < nullShare);
        long[] values = new long[ROWS];
        for (int row = 0; row < ROWS; row++) {
            long drawn = row < 4 ? -(row % 2) : random.nextLong();
            values[row] =
                    nulls != null && nulls[row] ? 0 : base + step * (bits == 0 ? 0 : drawn >>> (Long.SIZE - bits));
        }
        return new Vector.Longs(values, nulls);
    }

    private static Vector words(Random random) {
        return new Vector.Dictionary(
                random.ints(ROWS, 1, 4).toArray(),
                Vectors.strings(List.of("unused", "red", "", "red")),
                4,
                Vectors.nullsWhere(ROWS, _ -> random.nextInt(9) == 0));
    }

    private static List<byte[]> route(Batch batch, int partitions) {
        List<Column> columns = IntStream.range(0, batch.vectors().size())
                .mapToObj(i ->
                        new Column(i, "c" + i, batch.vector(i) instanceof Vector.Longs ? Type.BIGINT : Type.VARCHAR))
                .toList();
        RecordingPorts ports = new RecordingPorts(partitions);
        Edge edge = new Edge(
                0, 0, columns, new Edge.Routing.Hash(columns.subList(0, 1)), partitions, Edge.Mode.STREAM, 0, 0);
        Router router = new Router(edge, 0, ports, 1 << 20);
        // Pieces of one row, of two, and of many, whose ranges and steps differ.
        for (int from = 0; from < batch.rows(); from = 2 * from + 1) {
            router.add(Batches.slice(batch, from, Math.min(from + 1, batch.rows() - from)));
        }
        var _ = router.finish();
        return ports.pages();
    }
}
