package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.Deferred;
import reckon.columns.Pages;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Type;

class SortedBroadcastTest {
    private static final int ROWS = 60_000;

    @ParameterizedTest
    @ValueSource(longs = {0, Long.MIN_VALUE, Long.MAX_VALUE - 100_000_000})
    void keysTakeLittleMoreThanHalfOfTheBytesAndKeepTheirFlags(long least) {
        long[] keys = new Random(1).longs(ROWS, least, least + 100_000_000).toArray();
        List<Column> columns = List.of(new Column(0, "key", Type.BIGINT), new Column(1, "odd", Type.BOOLEAN));
        Edge edge = new Edge(0, 0, columns, new Edge.Routing.Broadcast(), 1, Edge.Mode.KEEP, ROWS, 0);
        List<byte[]> pages = new ArrayList<>();
        var sorted = new SortedBroadcast(edge, batch -> pages.add(Pages.encode(batch)), 1 << 30);

        sorted.add(flagged(keys));
        sorted.flush();

        assertThat(pages).hasSize(1);
        assertThat(pages.getFirst().length).isLessThan(Pages.encode(flagged(keys)).length * 6 / 10);
        long[] rising = LongStream.of(keys).sorted().toArray();
        Batch read = Pages.decode(pages.getFirst());
        assertThat(numbers(read, 0)).isEqualTo(rising);
        assertThat(numbers(read, 1)).isEqualTo(numbers(flagged(rising), 1));
        Batch few = Deferred.select(
                Pages.decode(pages.iterator(), new int[] {0, 1}, 1).next(), new int[] {7, ROWS - 1}, 2);
        assertThat(numbers(few, 0)).containsExactly(rising[7], rising[ROWS - 1]);
    }

    private static Batch flagged(long[] keys) {
        return new Batch(
                ROWS,
                List.of(
                        new Vector.Longs(keys, null),
                        new Vector.Longs(LongStream.of(keys).map(key -> key & 1).toArray(), null)));
    }

    private static long[] numbers(Batch batch, int column) {
        return LongStream.of(((Vector.Longs) batch.vector(column)).values())
                .limit(batch.rows())
                .toArray();
    }
}
