package reckon.columns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;

/**
 * Packs several columns of each row side by side, before the rows are ordered by partition. A plane has up to eight bytes for each row,
 * and a column is a {@link Field} of one. So a few planes are moved in place of many columns, and a column's range is found once for
 * all pages, however small those are.
 */
final class Planes {
    /** A field has room for a value in every row. A column whose NULLs would waste more bits a row is packed by itself. */
    private static final int MOST_WASTED_BITS = 2;

    private static final class Plane {
        byte[] words;
        int bits;

        Plane(byte[] words) {
            this.words = words;
        }

        int bytes() {
            return Math.ceilDiv(bits, Byte.SIZE);
        }
    }

    private final int rows;
    private final Scratch scratch;
    private final List<Plane> planes = new ArrayList<>();

    Planes(int rows, Scratch scratch) {
        this.rows = rows;
        this.scratch = scratch;
    }

    /** Null if the column is better packed by itself. */
    @Nullable
    Field add(Vector column) {
        if (column instanceof Dictionary coded) {
            try (Scratch brief = Scratch.open()) {
                return addNumbers(new Longs(Vectors.widen(coded.codes(), rows, brief.longs(rows)), coded.nulls()));
            }
        }
        return column instanceof Longs longs ? addNumbers(longs) : null;
    }

    private @Nullable Field addNumbers(Longs column) {
        boolean[] nulls = column.nulls();
        if (nulls == null) {
            return add(column.values(), 0);
        }
        try (Scratch brief = Scratch.open()) {
            long[] filled = brief.longs(rows);
            Field field = add(filled, fillNulls(column.values(), nulls, rows, filled));
            if (field != null) {
                markNulls(nulls, rows, field.mask() << field.shift(), planes.get(field.plane()).words);
            }
            return field;
        }
    }

    /** Numbers without NULLs, which need not be joined first. */
    Field addPlain(List<Piece> pieces) {
        Extent extent = pieces.stream()
                .map(piece -> Extent.of(((Longs) piece.vector()).values(), 0, piece.rows()))
                .reduce(Extent::with)
                .orElseThrow();
        return place(pieces, extent, extent.bits(), false);
    }

    private @Nullable Field add(long[] values, int nullCount) {
        Extent extent = Extent.of(values, 0, rows);
        long greatest = extent.steps() + Vectors.bit(nullCount > 0);
        int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest);
        // All ones must not wrap around to a value that occurs.
        boolean lacksCodeForNull = nullCount > 0
                && (greatest == 0
                        || bits > Long.numberOfLeadingZeros(extent.divisor().value()));
        if (lacksCodeForNull || (long) bits * nullCount > (long) MOST_WASTED_BITS * rows) {
            return null;
        }
        return place(List.of(new Piece(new Longs(values, null), rows)), extent, bits, nullCount > 0);
    }

    private Field place(List<Piece> pieces, Extent extent, int bits, boolean hasNulls) {
        int index = withRoomFor(bits);
        Plane plane = planes.get(index);
        for (int i = 0, at = 0;
                bits > 0 && i < pieces.size();
                at += pieces.get(i++).rows()) {
            Piece piece = pieces.get(i);
            put(((Longs) piece.vector()).values(), piece.rows(), extent, plane.bits, plane.words, at);
        }
        plane.bits += bits;
        return new Field(
                index,
                plane.bits - bits,
                bits,
                extent.lowest(),
                extent.divisor().value(),
                hasNulls);
    }

    private int withRoomFor(int bits) {
        for (int i = 0; i < planes.size(); i++) {
            if (planes.get(i).bits + bits <= Long.SIZE) {
                return i;
            }
        }
        byte[] words = scratch.bytes(Vectors.arrayLength((long) Long.BYTES * rows));
        Arrays.fill(words, 0, Long.BYTES * rows, (byte) 0);
        planes.add(new Plane(words));
        return planes.size() - 1;
    }

    /** Gives the NULLs a value that occurs, so that they do not stretch the range, and returns their count. */
    private static int fillNulls(long[] values, boolean[] nulls, int rows, long[] filled) {
        int first = 0;
        while (first < rows - 1 && nulls[first]) {
            first++;
        }
        long present = values[first];
        int count = 0;
        for (int i = 0; i < rows; i++) {
            int isNull = Vectors.bit(nulls[i]);
            filled[i] = values[i] ^ ((values[i] ^ present) & -isNull);
            count += isNull;
        }
        return count;
    }

    private static void markNulls(boolean[] nulls, int rows, long ones, byte[] words) {
        for (int i = 0; i < rows; i++) {
            Memory.putLong(
                    words, Long.BYTES * i, Memory.getLong(words, Long.BYTES * i) | (ones & -Vectors.bit(nulls[i])));
        }
    }

    /** The plane is of bytes, since the compiler uses no vector instructions between two arrays of one type at different offsets. */
    private static void put(long[] values, int count, Extent extent, int shift, byte[] words, int firstRow) {
        long base = extent.lowest();
        int twos = extent.divisor().shift();
        long factor = extent.divisor().inverse() << shift;
        int start = Long.BYTES * firstRow;
        for (int i = 0; i < count; i++) {
            int at = start + Long.BYTES * i;
            Memory.putLong(words, at, Memory.getLong(words, at) | ((values[i] - base) >>> twos) * factor);
        }
    }

    /** After the last column. */
    void reorder(Scatter order) {
        byte[] spare = scratch.bytes(planes.isEmpty() ? 0 : Long.BYTES * rows);
        for (Plane plane : planes) {
            byte[] before = plane.words;
            plane.words = order.move(before, spare);
            spare = before;
        }
    }

    long sizeInBytes(int count) {
        long bytes = planes.isEmpty() ? 0 : planes.size() + Integer.BYTES;
        for (Plane plane : planes) {
            bytes += (long) plane.bytes() * count;
        }
        return bytes;
    }

    /** Writes some rows of each plane, the last first, then their widths in that order, and their count. Readers come from the end. */
    void write(int from, int count, byte[] page, int start) {
        int at = start;
        for (Plane plane : planes.reversed()) {
            write(plane.words, from, count, plane.bytes(), page, at);
            at += plane.bytes() * count;
        }
        for (Plane plane : planes.reversed()) {
            page[at++] = (byte) plane.bytes();
        }
        if (!planes.isEmpty()) {
            Memory.putLong(page, at, planes.size());
        }
    }

    private static void write(byte[] words, int from, int count, int width, byte[] page, int at) {
        if (width == Long.BYTES) {
            System.arraycopy(words, width * from, page, at, width * count);
            return;
        }
        for (int i = 0; i < count; i++) {
            Memory.putLong(page, at + width * i, Memory.getLong(words, Long.BYTES * (from + i)));
        }
    }
}
