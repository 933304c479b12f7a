package reckon.columns;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Lists;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Structs;
import reckon.columns.Vector.Wides;

/** Reads one of the {@link Pages}. */
final class PageReader extends PageInput {
    PageReader(byte[] page, int at) {
        super(page, at);
    }

    Batch read() {
        int rows = readRows();
        return new Batch(rows, readAll(findColumns().length - 1, rows));
    }

    /** After {@link #readRows}: where each column begins, and then where the last one ends. */
    int[] findColumns() {
        int[] starts = new int[readCount() + 1];
        for (int i = 1; i < starts.length; i++) {
            starts[i] = readCount();
        }
        starts[0] = at;
        for (int i = 1; i < starts.length; i++) {
            starts[i] += starts[i - 1];
        }
        return starts;
    }

    /** The words of a dictionary, as their codes in the table. */
    int[] readWords(int rows, WordTable table) {
        int head = readCount();
        if ((head & Pages.IN_PLANE) != 0) {
            var _ = Field.described(head, this);
        } else {
            if ((head & Pages.HAS_NULLS) != 0) {
                var _ = skipFlags(rows);
            }
            skipNumbers(rows);
        }
        int size = readCount();
        return table.codesOf(readStrings(size, null), size);
    }

    /**
     * Reads the codes of some rows of a dictionary, each to its own place among the positions.
     *
     * @param nulls is written only if the page has any, and must then exist
     */
    void readChosenCodes(int rows, Chosen chosen, long[] codes, boolean @Nullable [] nulls) {
        int head = readCount();
        if ((head & Pages.IN_PLANE) != 0) {
            Field.described(head, this).read(page, rows, chosen, codes, nulls);
            return;
        }
        if ((head & Pages.HAS_NULLS) != 0) {
            boolean[] all = readFlags(rows);
            for (int i = chosen.from(); i < chosen.to(); i++) {
                Objects.requireNonNull(nulls)[i] = all[chosen.rowAt(i)];
            }
        }
        readChosenNumbers(rows, chosen, codes);
    }

    /**
     * Reads some rows of a vector of numbers, each to its own place among the positions.
     *
     * @param nulls is written only if the page has any, and must then exist
     */
    void readChosenLongs(int rows, Chosen chosen, long[] values, boolean @Nullable [] nulls) {
        int head = readCount();
        if ((head & Pages.IN_PLANE) != 0) {
            Field.described(head, this).read(page, rows, chosen, values, nulls);
            return;
        }
        if ((head & Pages.HAS_NULLS) == 0) {
            readChosenNumbers(rows, chosen, values);
            return;
        }
        boolean[] missing = Objects.requireNonNull(nulls);
        if (chosen.positions() == null) {
            boolean[] flags = readFlags(rows);
            readPresent(values, chosen.from(), rows, flags);
            System.arraycopy(flags, 0, missing, chosen.from(), rows);
            return;
        }
        try (Scratch scratch = Scratch.open()) {
            int[] places = scratch.ints(chosen.to());
            int count = placeAmongPresent(rows, chosen, places, missing);
            readChosenNumbers(count, new Chosen(places, chosen.from(), chosen.to(), 0), values);
        }
        for (int i = chosen.from(); i < chosen.to(); i++) {
            values[i] &= Vectors.bit(missing[i]) - 1L;
        }
    }

    /**
     * Reads the flags, and returns how many values are present. A NULL gets the place of the value before it, so that the places
     * ascend. Place 0 can be read even where no value is, as then no bit is.
     */
    private int placeAmongPresent(int rows, Chosen chosen, int[] places, boolean[] nulls) {
        int[] nullsBefore = new int[Math.ceilDiv(rows, Long.SIZE)];
        for (int word = 1; word < nullsBefore.length; word++) {
            nullsBefore[word] =
                    nullsBefore[word - 1] + Long.bitCount(Memory.getLong(page, at + (word - 1) * Long.BYTES));
        }
        for (int i = chosen.from(); i < chosen.to(); i++) {
            int row = chosen.rowAt(i);
            long upToRow = Memory.getLong(page, at + (row >>> 6) * Long.BYTES) << ~row;
            nulls[i] = upToRow < 0;
            places[i] = Math.max(0, row - nullsBefore[row >>> 6] - Long.bitCount(upToRow));
        }
        return skipFlags(rows);
    }

    /** For a vector of plain strings. */
    boolean hasPackedLetters(int rows) {
        if ((readCount() & Pages.HAS_NULLS) != 0) {
            var _ = skipFlags(rows);
        }
        skipNumbers(rows);
        return readCount() > 0;
    }

    /** A vector of plain strings without packed letters, whose offsets point into the page itself. */
    Bytes stringsInPlace(int rows) {
        boolean[] nulls = (readCount() & Pages.HAS_NULLS) == 0 ? null : readFlags(rows);
        int[] offsets = readOffsets(rows);
        int start = ++at;
        for (int row = 0; row <= rows; row++) {
            offsets[row] += start;
        }
        return new Bytes(page, offsets, nulls);
    }

    /** Some rows of a vector of plain strings without NULLs. */
    Bytes readChosenStrings(int rows, Chosen chosen) {
        at++;
        // Ids often have one length, and then need no offsets.
        int[] all = page[at] == 0 ? null : readOffsets(rows);
        int each = all == null ? readInts(1, 0)[0] : 0;
        int letters = readCount();
        int[] offsets = new int[chosen.to() - chosen.from() + 1];
        int[] starts = new int[offsets.length - 1];
        for (int i = 0; i < starts.length; i++) {
            int row = chosen.rowAt(chosen.from() + i);
            starts[i] = all == null ? each * row : all[row];
            offsets[i + 1] = offsets[i] + (all == null ? each : all[row + 1] - all[row]);
        }
        byte[] data = new byte[offsets[starts.length] + Memory.SHORT_COPY_BYTES];
        for (int i = 0; i < starts.length; i++) {
            int length = offsets[i + 1] - offsets[i];
            if (letters == 0) {
                Memory.append(page, at + starts[i], data, offsets[i], length);
            } else {
                unpackLetters(letters, all == null ? each * rows : all[rows], starts[i], length, data, offsets[i]);
            }
        }
        return new Bytes(data, offsets, null);
    }

    int readRows() {
        if (page[at] == Pages.MOVED) {
            at = (int) Memory.getLong(page, at + 1);
        }
        int version = readCount();
        if (version != Pages.VERSION) {
            throw new IllegalArgumentException("A page has version " + version + ", not " + Pages.VERSION);
        }
        return readCount();
    }

    private List<Vector> readAll(int columns, int rows) {
        Vector[] vectors = new Vector[columns];
        for (int i = 0; i < vectors.length; i++) {
            vectors[i] = readVector(rows);
        }
        return Arrays.asList(vectors);
    }

    Vector readVector(int rows) {
        int head = readCount();
        if ((head & Pages.IN_PLANE) != 0) {
            return readField(head, rows);
        }
        boolean[] nulls = (head & Pages.HAS_NULLS) == 0 ? null : readFlags(rows);
        return switch (head & ~Pages.HAS_NULLS) {
            case Pages.LONGS -> new Longs(readPresent(rows, nulls), nulls);
            case Pages.WIDES -> new Wides(readPresent(rows, nulls), readPresent(rows, nulls), nulls);
            case Pages.BYTES -> readStrings(rows, nulls);
            case Pages.DICTIONARY -> {
                int[] codes = readInts(rows, 0);
                int size = readCount();
                yield new Dictionary(codes, readStrings(size, null), size, nulls);
            }
            case Pages.LISTS -> {
                int[] offsets = readOffsets(rows);
                yield new Lists(offsets, readVector(offsets[rows]), nulls);
            }
            case Pages.STRUCTS -> new Structs(readAll(readCount(), rows), nulls);
            default -> throw new IllegalArgumentException("A page has the unknown form " + head);
        };
    }

    private Vector readField(int head, int rows) {
        Field field = Field.described(head, this);
        long[] values = new long[rows];
        boolean[] nulls = field.hasNulls() ? new boolean[rows] : null;
        field.read(page, rows, new Chosen(null, 0, rows, 0), values, nulls);
        if ((head & ~Pages.FLAGS) == Pages.LONGS) {
            return new Longs(values, Vectors.nullsIfAny(nulls));
        }
        int[] codes = Vectors.narrow(values, rows, new int[rows]);
        int size = readCount();
        return new Dictionary(codes, readStrings(size, null), size, Vectors.nullsIfAny(nulls));
    }

    private long[] readPresent(int rows, boolean @Nullable [] nulls) {
        long[] values = new long[rows];
        readPresent(values, 0, rows, nulls);
        return values;
    }

    private void readPresent(long[] values, int first, int rows, boolean @Nullable [] nulls) {
        if (nulls == null) {
            readNumbers(values, first, rows);
            return;
        }
        int present = 0;
        for (boolean isNull : nulls) {
            present += isNull ? 0 : 1;
        }
        readNumbers(values, first, present);
        spread(values, first, present, nulls);
    }

    /** Moves values from the front to their rows, last first. Masks avoid a branch that the NULLs would defeat. */
    private static void spread(long[] values, int first, int present, boolean[] nulls) {
        int source = present;
        for (int row = nulls.length - 1; row >= source; row--) {
            int isPresent = nulls[row] ? 0 : 1;
            source -= isPresent;
            values[first + row] = values[first + source] & -isPresent;
        }
    }

    private Bytes readStrings(int count, boolean @Nullable [] nulls) {
        int[] offsets = readOffsets(count);
        int length = offsets[count];
        int letters = readCount();
        if (letters == 0) {
            at += length;
            return new Bytes(Arrays.copyOfRange(page, at - length, at), offsets, nulls);
        }
        byte[] data = new byte[length];
        unpackLetters(letters, length, 0, length, data, 0);
        at += letters + length / 2 + length % 2;
        return new Bytes(data, offsets, nulls);
    }
}
