package reckon.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Type;

class KeyBitsTest {
    private static final Column KEY = new Column(0, "key", Type.BIGINT);

    @ParameterizedTest
    @ValueSource(longs = {1, 1 << 16, 1L << 21, 86_400_000_000L, 1L << 44})
    void passesItsKeysAndFewOthersWhateverTheirStride(long stride) {
        long[] keys = LongStream.range(-10_000, 10_000).map(i -> 3 * i * stride).toArray();
        RowFilter filter = of(keys, null);

        assertThat(passing(filter, keys)).isEqualTo(keys.length);
        assertThat(passing(filter, LongStream.of(keys).map(key -> key + stride).toArray()))
                .isLessThan(keys.length / 16);
    }

    @Test
    void boundsAroundAKeyAlwaysPassAndMostOthersDoNot() {
        Random random = new Random(1);
        long[] keys = LongStream.concat(
                        LongStream.of(Long.MIN_VALUE + 200, Long.MAX_VALUE - 2000, -1, 1 << 21, (3 << 21) - 1),
                        random.longs(500, -1L << 40, 1L << 40))
                .toArray();
        RowFilter filter = of(keys, null);

        assertThat(LongStream.of(keys))
                .allMatch(key -> mayPass(filter, key, key)
                        && mayPass(filter, key - random.nextInt(200), key)
                        && mayPass(filter, key - random.nextInt(200), key + random.nextInt(200)));
        assertThat(mayPass(filter, Long.MIN_VALUE, Long.MAX_VALUE)).isTrue();
        assertThat(LongStream.of(keys).filter(key -> mayPass(filter, key + 1, key + 100)))
                .hasSizeLessThan(50);
    }

    @Test
    void aNullKeyMayBeWithinAnyBounds() {
        assertThat(mayPass(of(new long[] {0, 5}, new boolean[] {true, false}), 100, 200))
                .isTrue();
        assertThat(mayPass(of(new long[] {0, 5}, null), 100, 200)).isFalse();
        assertThat(mayPass(of(new long[0], null), Long.MIN_VALUE, Long.MAX_VALUE))
                .isFalse();
    }

    private static RowFilter of(long[] keys, boolean @Nullable [] nulls) {
        return new KeyBits(keys.length)
                .add(new Vector.Longs(keys, nulls), keys.length)
                .on(KEY);
    }

    private static int passing(RowFilter filter, long[] values) {
        return filter.select(batchOf(values), new int[values.length]);
    }

    private static boolean mayPass(RowFilter filter, long least, long greatest) {
        return filter.mayPass(batchOf(least, greatest));
    }

    private static Batch batchOf(long... values) {
        return new Batch(values.length, List.of(new Vector.Longs(values, null)));
    }
}
