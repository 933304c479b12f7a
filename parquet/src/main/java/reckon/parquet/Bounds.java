package reckon.parquet;

import java.util.Arrays;
import java.util.Optional;
import reckon.columns.Vector;
import reckon.parquet.ParquetColumn.Flat;
import reckon.plan.Type;

/**
 * The least and greatest value that a footer gives for a chunk, read when they are asked for. Only types that all writers
 * order alike are trusted: not floats, whose NaNs are left out, nor unsigned integers, INT96 or decimals stored as bytes.
 * Nor are the older fields {@code min} and {@code max}, which ordered text by signed bytes. No checksum covers a
 * footer, so where those repeat the bounds, the two must agree.
 */
public final class Bounds {
    static final Bounds NONE = new Bounds(new byte[1], 0);

    private final byte[] footer;
    private final int position;

    /** @param position of a Statistics struct */
    Bounds(byte[] footer, int position) {
        this.footer = footer;
        this.position = position;
    }

    /** Two rows. Those of text may be cut short, and so need not be UTF-8. */
    public Optional<Vector> of(Flat column) {
        Thrift thrift = new Thrift(footer, footer.length);
        thrift.take(position);
        byte[] least = null;
        byte[] greatest = null;
        byte[] oldLeast = null;
        byte[] oldGreatest = null;
        for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
            switch (id) {
                case 1 -> oldGreatest = thrift.binary();
                case 2 -> oldLeast = thrift.binary();
                case 5 -> greatest = thrift.binary();
                case 6 -> least = thrift.binary();
                default -> thrift.skip();
            }
        }
        if (least == null
                || greatest == null
                || (oldLeast != null && !Arrays.equals(oldLeast, least))
                || (oldGreatest != null && !Arrays.equals(oldGreatest, greatest))) {
            return Optional.empty();
        }
        return column.type().equals(Type.VARCHAR) ? texts(least, greatest) : numbers(column, least, greatest);
    }

    private static Optional<Vector> texts(byte[] least, byte[] greatest) {
        byte[] both = Arrays.copyOf(least, least.length + greatest.length);
        System.arraycopy(greatest, 0, both, least.length, greatest.length);
        // Some writers give two empty texts where the real ones were too long.
        return greatest.length == 0 || Arrays.compareUnsigned(least, greatest) > 0
                ? Optional.empty()
                : Optional.of(new Vector.Bytes(both, new int[] {0, least.length, both.length}, null));
    }

    private static Optional<Vector> numbers(Flat column, byte[] least, byte[] greatest) {
        long factor = switch (column.stored()) {
            case INT32, INT64 -> 1;
            case MILLISECONDS -> 1000;
            case BIT, UINT32, FLOAT, NANOSECONDS, INT96, BIG_ENDIAN, RESCALED, BYTES -> 0;
        };
        if (factor == 0
                || !isSigned(column.type())
                || least.length != column.width()
                || greatest.length != column.width()) {
            return Optional.empty();
        }
        long low = number(least);
        long high = number(greatest);
        return low > high || low < Long.MIN_VALUE / factor || high > Long.MAX_VALUE / factor
                ? Optional.empty()
                : Optional.of(new Vector.Longs(new long[] {low * factor, high * factor}, null));
    }

    private static boolean isSigned(Type type) {
        return switch (type.kind()) {
            case TINYINT, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMP_NS, TIMESTAMPTZ -> true;
            case DECIMAL -> type.width() <= 18;
            default -> false;
        };
    }

    private static long number(byte[] bytes) {
        return bytes.length == Integer.BYTES ? ByteCursor.intAt(bytes, 0) : ByteCursor.longAt(bytes, 0);
    }
}
