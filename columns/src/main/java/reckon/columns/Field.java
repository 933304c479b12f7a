package reckon.columns;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.columns.PageInput.Chosen;

/**
 * Where a column lies in the {@link Planes} of a page. Its bits hold {@code (value - base) / divisor}.
 *
 * @param hasNulls whether all ones stand for NULL
 */
record Field(int plane, int shift, int bits, long base, long divisor, boolean hasNulls) {
    long mask() {
        return bits == 0 ? 0 : -1L >>> (Long.SIZE - bits);
    }

    void describe(int form, ByteOutput output) {
        output.unsigned(form | Pages.IN_PLANE | (hasNulls ? Pages.HAS_NULLS : 0));
        output.unsigned(plane);
        output.unsigned(shift);
        output.unsigned(bits);
        output.signed(base);
        output.unsigned(divisor);
    }

    /** @param head the form with its flags, which has been read */
    static Field described(int head, PageInput input) {
        return new Field(
                input.readCount(),
                input.readCount(),
                input.readCount(),
                input.readSigned(),
                input.readUnsigned(),
                (head & Pages.HAS_NULLS) != 0);
    }

    /**
     * Reads some of a page's rows, each to its own place among the positions.
     *
     * @param nulls is written only if the field may have any, and must then exist
     */
    void read(byte[] page, int rows, Chosen chosen, long[] values, boolean @Nullable [] nulls) {
        read(page, startIn(page, rows, plane), widthIn(page, plane), chosen, values, nulls);
    }

    static int startIn(byte[] page, int rows, int plane) {
        int last = firstWidthIn(page);
        int start = last + 1 - (int) Memory.getLong(page, last + 1);
        for (int i = 0; i <= plane; i++) {
            start -= page[last - i] * rows;
        }
        return start;
    }

    /** In bytes a row. */
    static int widthIn(byte[] page, int plane) {
        return page[firstWidthIn(page) - plane];
    }

    private static int firstWidthIn(byte[] page) {
        return page.length - Pages.SPARE_BYTES - Integer.BYTES - 1;
    }

    /** The same, from a plane that begins there and has so many bytes a row. */
    void read(byte[] page, int start, int width, Chosen chosen, long[] values, boolean @Nullable [] nulls) {
        int from = chosen.from();
        int rows = chosen.to() - from;
        int[] positions = chosen.positions();
        if (bits == 0) {
            Arrays.fill(values, from, chosen.to(), base);
        } else if (positions != null) {
            readChosen(page, start - width * chosen.firstRow(), width, positions, from, chosen.to(), values);
        } else if (width == Long.BYTES && divisor == 1) {
            readUndivided(page, start, rows, values, from);
        } else if (width == Long.BYTES) {
            readWhole(page, start, rows, values, from);
        } else {
            readNarrow(page, start, width, rows, values, from);
        }
        if (hasNulls) {
            findNulls(values, from, chosen.to(), Objects.requireNonNull(nulls));
        }
    }

    private void readChosen(byte[] page, int origin, int width, int[] positions, int from, int to, long[] values) {
        long mask = mask();
        for (int i = from; i < to; i++) {
            values[i] = base + divisor * (Memory.getLong(page, origin + width * positions[i]) >>> shift & mask);
        }
    }

    /** With a constant width, the compiler uses vector instructions. */
    private void readWhole(byte[] page, int start, int count, long[] values, int from) {
        long mask = mask();
        for (int i = 0; i < count; i++) {
            values[from + i] = base + divisor * (Memory.getLong(page, start + Long.BYTES * i) >>> shift & mask);
        }
    }

    /** Without AVX-512, a multiplication takes as long as all the rest. */
    private void readUndivided(byte[] page, int start, int count, long[] values, int from) {
        long mask = mask();
        for (int i = 0; i < count; i++) {
            values[from + i] = base + (Memory.getLong(page, start + Long.BYTES * i) >>> shift & mask);
        }
    }

    private void readNarrow(byte[] page, int start, int width, int count, long[] values, int from) {
        long mask = mask();
        for (int i = 0; i < count; i++) {
            values[from + i] = base + divisor * (Memory.getLong(page, start + width * i) >>> shift & mask);
        }
    }

    private void findNulls(long[] values, int from, int to, boolean[] nulls) {
        long missing = base + divisor * mask();
        for (int i = from; i < to; i++) {
            long difference = values[i] ^ missing;
            long present = (difference | -difference) >> 63;
            nulls[i] = (int) present == 0;
            values[i] &= present;
        }
    }
}
