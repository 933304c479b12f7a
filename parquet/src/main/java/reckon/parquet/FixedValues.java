package reckon.parquet;

import static reckon.parquet.ByteCursor.intAt;
import static reckon.parquet.ByteCursor.longAt;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.parquet.ParquetColumn.Flat;
import reckon.parquet.ParquetColumn.Stored;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** Numbers, times and booleans. A dictionary is never decoded: its page is read at the codes as a PLAIN page is. */
final class FixedValues implements Values {
    private static final long[] NONE = {};
    private static final byte[] NO_BYTES = {};
    private static final long JULIAN_DAY_OF_1970 = 2_440_588;
    private static final long MICROSECONDS_A_DAY = 86_400_000_000L;

    private final Flat column;
    private final Stored stored;
    private final int width;
    private final boolean wide;
    private final Workspace workspace;
    private byte[] dictionary = NO_BYTES;
    private int dictionarySize;
    private long[] low = NONE;
    private long[] high = NONE;
    private int added;

    FixedValues(Flat column, Workspace workspace) {
        this.column = column;
        stored = column.stored();
        width = column.width();
        wide = column.type().width() > 18;
        this.workspace = workspace;
    }

    @Override
    public void setDictionary(ByteCursor words, int size) {
        words.take((long) size * width);
        dictionary = words.bytes;
        dictionarySize = size;
    }

    @Override
    public Vector words() {
        start(dictionarySize, Scratch.NONE);
        add(dictionary, 0, IntStream.range(0, dictionarySize).toArray(), 0, dictionarySize);
        return finish(dictionarySize, null);
    }

    @Override
    public void start(int rows, Scratch scratch) {
        low = scratch.longs(rows);
        high = wide ? scratch.longs(rows) : NONE;
        added = 0;
    }

    @Override
    public void addPlain(DataPage page, Picks picks) {
        ByteCursor plain = page.plain();
        int start = new ByteCursor(plain.bytes, plain.position, plain.end).take((long) page.values() * width);
        if (stored == Stored.INT64 && picks.areDense()) {
            ByteBuffer.wrap(plain.bytes, start + picks.first() * width, picks.count() * width)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asLongBuffer()
                    .get(low, added, picks.count());
            added += picks.count();
        } else {
            add(plain.bytes, start + picks.shift() * width, picks.rows(), picks.from(), picks.to());
        }
    }

    @Override
    public void addCoded(Runs runs, Picks picks) {
        int count = picks.count();
        int[] codes = workspace.codes(count);
        runs.gather(picks, codes, 0);
        Values.checkCodes(codes, 0, count, stored == Stored.BIT ? 2 : dictionarySize);
        add(dictionary, 0, codes, 0, count);
    }

    private void add(byte[] bytes, int start, int[] indexes, int from, int to) {
        // Each of the loops writes the value of index i to added + i.
        added -= from;
        switch (stored) {
            case BIT -> addBits(indexes, from, to);
            case INT32 -> addInts(bytes, start, indexes, from, to, -1L);
            case UINT32 -> addInts(bytes, start, indexes, from, to, 0xffffffffL);
            case INT64 -> addLongs(bytes, start, indexes, from, to);
            case BIG_ENDIAN -> addBigEndian(bytes, start, indexes, from, to);
            case RESCALED -> addRescaled(bytes, start, indexes, from, to);
            case FLOAT, MILLISECONDS, NANOSECONDS, INT96, BYTES -> addConverted(bytes, start, indexes, from, to);
        }
        added += to;
    }

    private void addBits(int[] bits, int from, int to) {
        for (int i = from; i < to; i++) {
            low[added + i] = bits[i];
        }
    }

    private void addInts(byte[] bytes, int start, int[] indexes, int from, int to, long mask) {
        long[] target = low;
        int offset = added;
        for (int i = from; i < to; i++) {
            target[offset + i] = intAt(bytes, start + indexes[i] * Integer.BYTES) & mask;
        }
    }

    private void addLongs(byte[] bytes, int start, int[] indexes, int from, int to) {
        long[] target = low;
        int offset = added;
        for (int i = from; i < to; i++) {
            target[offset + i] = longAt(bytes, start + indexes[i] * Long.BYTES);
        }
    }

    private void addBigEndian(byte[] bytes, int start, int[] indexes, int from, int to) {
        for (int i = from; i < to; i++) {
            int at = start + indexes[i] * width;
            long first = Long.reverseBytes(longAt(bytes, at));
            low[added + i] = width <= 8 ? first >> ((8 - width) * 8) : Long.reverseBytes(longAt(bytes, at + width - 8));
            if (wide) {
                high[added + i] = first >> (width <= 8 ? 63 : (16 - width) * 8);
            }
        }
    }

    private void addRescaled(byte[] bytes, int start, int[] indexes, int from, int to) {
        Type type = column.type();
        for (int i = from; i < to; i++) {
            BigDecimal value =
                    new BigDecimal(new BigInteger(bytes, start + indexes[i] * width, width), column.storedScale());
            BigDecimal kept = value.setScale(type.scale(), RoundingMode.DOWN);
            if (kept.precision() > type.width() || kept.compareTo(value) != 0) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "the value " + value.stripTrailingZeros().toPlainString() + " does not fit " + type
                                + ", and no decimal has more than 38 digits. Round it in the export.");
            }
            low[added + i] = kept.unscaledValue().longValue();
            if (wide) {
                high[added + i] = kept.unscaledValue().shiftRight(Long.SIZE).longValue();
            }
        }
    }

    private void addConverted(byte[] bytes, int start, int[] indexes, int from, int to) {
        for (int i = from; i < to; i++) {
            int at = start + indexes[i] * width;
            if (stored == Stored.FLOAT) {
                low[added + i] = Double.doubleToRawLongBits(Float.intBitsToFloat(intAt(bytes, at)));
            } else if (stored == Stored.INT96) {
                long days = intAt(bytes, at + Long.BYTES) - JULIAN_DAY_OF_1970;
                low[added + i] = Math.multiplyExact(days, MICROSECONDS_A_DAY) + microseconds(longAt(bytes, at));
            } else {
                low[added + i] = microseconds(longAt(bytes, at));
            }
        }
    }

    private long microseconds(long ticks) {
        if (ticks == Long.MAX_VALUE || ticks == -Long.MAX_VALUE) {
            return ticks;
        }
        if (stored == Stored.MILLISECONDS) {
            return Math.multiplyExact(ticks, 1000);
        }
        if (ticks % 1000 != 0) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "an instant has nanoseconds, which TIMESTAMPTZ cannot hold. Export it in microseconds.");
        }
        return ticks / 1000;
    }

    @Override
    public Vector finish(int rows, boolean @Nullable [] nulls) {
        if (nulls != null) {
            spread(low, nulls);
            if (wide) {
                spread(high, nulls);
            }
        }
        return wide ? new Vector.Wides(low, high, nulls) : new Vector.Longs(low, nulls);
    }

    private void spread(long[] values, boolean[] nulls) {
        int from = added;
        for (int row = nulls.length - 1; row >= from; row--) {
            values[row] = nulls[row] ? 0 : values[--from];
        }
    }
}
