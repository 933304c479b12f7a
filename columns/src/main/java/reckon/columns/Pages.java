package reckon.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * The form in which rows cross the wire. A page describes itself, and has no checksum: the exchange adds one.
 *
 * <pre>
 * array   = [MOVED, where the page starts, anything], page
 * page    = version, rows, columns, the size of each..., vector..., [planes]
 * vector  = form (with a flag for NULLs), [NULL bitmap], content
 *         | form (with a flag for a plane), field, [words, strings]
 * content = numbers | numbers numbers | strings | numbers, words, strings | numbers, vector | fields, vector...
 * strings = numbers (the lengths), size of the alphabet, (alphabet, four bits for each byte | bytes)
 * numbers = bits, base, [divisor, (value - base) / divisor for each value, in that many bits]
 *         | RUNS, their count, numbers (their values), numbers (their lengths)
 *         | DIFFERENCES, the first, numbers (from each to the next)
 * </pre>
 *
 * Counts are variable-length integers. The numbers of a column leave out its NULLs. A few numbers follow one another, and
 * many lie in {@link Lanes}. Rows that are dealt to partitions have most of their numbers and codes in {@link Planes}.
 */
public final class Pages {
    static final int VERSION = 3;

    /** In place of the version, where a page lies at the end of a longer array. */
    static final int MOVED = 0;

    /** In place of the version, where the bytes are no rows but a note to their reader. */
    private static final int NOTE = 1;

    static final int LONGS = 0;
    static final int WIDES = 1;
    static final int BYTES = 2;
    static final int DICTIONARY = 3;
    static final int LISTS = 4;
    static final int STRUCTS = 5;
    static final int HAS_NULLS = 0x40;
    static final int IN_PLANE = 0x20;
    static final int FLAGS = HAS_NULLS | IN_PLANE;

    /** At a page's end, so that a reader can load eight bytes from its last one. */
    static final int SPARE_BYTES = Long.BYTES - 1;

    /** Wider numbers take all 64 bits, so that any number can be read with one load. */
    static final int MAX_PACKED_BITS = 56;

    /** In place of the bits, for numbers that repeat: a sorted key, a file's constant, or a usual value. */
    static final int RUNS = Long.SIZE + 1;

    /** In place of the bits, for many numbers that rise. */
    static final int DIFFERENCES = Long.SIZE + 2;

    /** Strings that use no more different bytes than this, such as hexadecimal ids, are packed two bytes to one. */
    static final int MAX_ALPHABET = 16;

    private Pages() {}

    public static byte[] encode(Batch batch) {
        try (Scratch scratch = Scratch.open()) {
            PageWriter writer = new PageWriter(new int[] {0, batch.rows()}, Deferred.madeBytes(batch), scratch);
            scratch.view(batch).vectors().forEach(writer::addColumn);
            return writer.page(0);
        }
    }

    /** The columns at these positions, in {@link Deferred} batches. Small pages are joined until they have so many rows. */
    public static BatchStream decode(Iterator<byte[]> pages, int[] positions, int minimumRows) {
        return () -> PageRun.next(pages, positions, minimumRows);
    }

    /** An array that stands for the page which is then put into its last bytes. Those given may be longer than was asked. */
    public static byte[] arrayFor(int pageBytes, IntFunction<byte[]> arrays) {
        byte[] array = arrays.apply(1 + Long.BYTES + pageBytes);
        array[0] = MOVED;
        Memory.putLong(array, 1, (long) array.length - pageBytes);
        return array;
    }

    /** It travels as a page, but cannot be decoded as one. */
    public static byte[] note(byte[] content) {
        return ByteBuffer.allocate(1 + content.length)
                .put((byte) NOTE)
                .put(content)
                .array();
    }

    /** Empty for a page of rows. */
    public static Optional<byte[]> noteOf(byte[] page) {
        int start = page[0] == MOVED ? (int) Memory.getLong(page, 1) : 0;
        return page[start] == NOTE ? Optional.of(Arrays.copyOfRange(page, start + 1, page.length)) : Optional.empty();
    }

    public static Batch decode(byte[] page) {
        return new PageReader(page, 0).read();
    }
}
