package reckon.input.csv;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Memory;
import reckon.columns.Vector;
import reckon.columns.WordTable;
import reckon.parquet.Utf8;

/** Knows the fields of a column of a few short words by their bytes, so that each is read, and filtered, only once. */
final class FewWords {
    private static final int MAX_BYTES = 3 * Long.BYTES;
    private static final int MAX_SPELLINGS = 64;
    private static final int SLOT_BITS = 9;
    /** Of the lowest bytes of a long, by their count plus {@link #MAX_BYTES}. */
    private static final long[] MASKS = IntStream.rangeClosed(-MAX_BYTES, MAX_BYTES)
            .mapToLong(bytes -> bytes <= 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * Math.min(bytes, Long.BYTES)))
            .toArray();

    private static final int NULL = -1;

    /** A field as it stands, filled up with zeros, which none has. */
    private record Known(long first, long second, long third, int code) {}

    private final @Nullable Known[] slots = new Known[1 << SLOT_BITS];
    private final WordTable table = new WordTable();
    private Vector.Bytes words = table.words();
    private int spellings;

    /** The fields that were located, or null if they are not such words. */
    @Nullable
    Vector read(Records records, int count, boolean neverNull) {
        int[] codes = new int[count];
        boolean[] nulls = null;
        for (int i = 0; i < count; i++) {
            Field field = records.asWritten(i);
            int length = field.end - field.start;
            if (length > MAX_BYTES || length < 0) {
                return null;
            }
            long first = part(field, 0);
            long second = part(field, Long.BYTES);
            long third = part(field, 2 * Long.BYTES);
            int slot = (int) (((first + 31 * second + third) * 0x9E3779B97F4A7C15L) >>> -SLOT_BITS);
            Known known = slots[slot];
            while (known != null && ((known.first ^ first) | (known.second ^ second) | (known.third ^ third)) != 0) {
                slot = (slot + 1) % slots.length;
                known = slots[slot];
            }
            if (known == null) {
                known = learn(first, second, third, records.located(i, neverNull));
                if (known == null) {
                    return null;
                }
                slots[slot] = known;
            }
            if (known.code == NULL) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
            } else {
                codes[i] = known.code;
            }
        }
        return table.size() == 0 ? null : new Vector.Dictionary(codes, words, table.size(), nulls);
    }

    private static long part(Field field, int offset) {
        return Memory.getLong(field.text, field.start + offset) & MASKS[MAX_BYTES + field.end - field.start - offset];
    }

    private @Nullable Known learn(long first, long second, long third, @Nullable Field field) {
        byte[] data = new byte[MAX_BYTES + Memory.SHORT_COPY_BYTES];
        int[] offsets = {0, field == null ? 0 : field.copy(data, 0)};
        if (++spellings > MAX_SPELLINGS || Utf8.firstInvalid(data, offsets, 1) >= 0) {
            return null;
        }
        int code = field == null ? NULL : table.codeOf(new Vector.Bytes(data, offsets, null), 0);
        words = table.words();
        return new Known(first, second, third, code);
    }
}
