package reckon.transfer.extract;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import reckon.columns.Memory;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Type;

/** One column of a batch, from PostgreSQL's binary values. It fails rather than change one. */
final class CopiedValues {
    private static final LocalDateTime EPOCH = LocalDate.of(2000, 1, 1).atStartOfDay();
    private static final long EPOCH_DAYS = EPOCH.toLocalDate().toEpochDay();
    private static final long EPOCH_MICROS = ChronoUnit.MICROS.between(LocalDate.EPOCH.atStartOfDay(), EPOCH);

    /** A numeric has groups of so many digits. */
    private static final int GROUP_DIGITS = 4;

    private static final int GROUP = 10_000;
    private static final int GROUPS_OF_A_LONG = 4;
    private static final int NEGATIVE = 0x4000;
    private static final int NAN = 0xC000;
    private static final int INFINITY = 0xD000;

    private final ExactColumn column;
    private final Type type;
    private final boolean isText;
    private final boolean isWide;
    private final boolean[] nulls;
    private final long[] low;
    private final long[] high;
    private final int[] offsets;
    private byte[] data = new byte[Memory.SHORT_COPY_BYTES];
    private boolean hasNull;
    private int count;

    CopiedValues(ExactColumn column, int mostRows) {
        this.column = column;
        type = column.type();
        isText = type.kind() == Type.Kind.VARCHAR || type.kind() == Type.Kind.BLOB;
        isWide = Vectors.isWide(type);
        nulls = new boolean[mostRows];
        low = new long[isText ? 0 : mostRows];
        high = new long[isWide ? mostRows : 0];
        offsets = new int[isText ? mostRows + 1 : 0];
    }

    /** Takes a length and so many bytes. */
    void add(ByteBuffer row) {
        int length = row.getInt();
        nulls[count] = length < 0;
        hasNull |= length < 0;
        if (isText) {
            addBytes(row, Math.max(0, length));
        } else if (length >= 0) {
            addNumber(row);
        }
        count++;
    }

    Vector vector() {
        boolean[] mask = hasNull ? nulls : null;
        return isText
                ? new Vector.Bytes(data, offsets, mask)
                : isWide ? new Vector.Wides(low, high, mask) : new Vector.Longs(low, mask);
    }

    private void addBytes(ByteBuffer row, int length) {
        int end = offsets[count] + length;
        if (end + Memory.SHORT_COPY_BYTES > data.length) {
            data = Arrays.copyOf(data, Math.max(end + Memory.SHORT_COPY_BYTES, 2 * data.length));
        }
        row.get(data, offsets[count], length);
        offsets[count + 1] = end;
    }

    private void addNumber(ByteBuffer row) {
        switch (type.kind()) {
            case BOOLEAN -> low[count] = row.get();
            case SMALLINT -> low[count] = row.getShort();
            case INTEGER -> low[count] = row.getInt();
            case BIGINT, DOUBLE, TIME -> low[count] = row.getLong();
            case FLOAT -> low[count] = Double.doubleToRawLongBits(row.getFloat());
            case DATE -> low[count] = since1970(row.getInt(), EPOCH_DAYS, Integer.MAX_VALUE);
            case TIMESTAMP, TIMESTAMPTZ -> low[count] = since1970(row.getLong(), EPOCH_MICROS, Long.MAX_VALUE);
            case UUID -> {
                // DuckDB flips the first bit, so that a signed number has the order of the text.
                high[count] = row.getLong() ^ Long.MIN_VALUE;
                low[count] = row.getLong();
            }
            case DECIMAL -> addDecimal(numeric(row));
            default -> throw new IllegalArgumentException("No column is extracted as " + type);
        }
    }

    /** Both have the greatest number for infinity. For the other end PostgreSQL has the least, and DuckDB one more. */
    private long since1970(long ticks, long epoch, long infinity) {
        if (ticks == infinity || ticks == -infinity - 1) {
            return Long.signum(ticks) * infinity;
        }
        if (ticks >= infinity - epoch) {
            throw column.misfit(EPOCH.plus(ticks, ChronoUnit.MICROS).toString());
        }
        return ticks + epoch;
    }

    private BigDecimal numeric(ByteBuffer row) {
        int groups = Short.toUnsignedInt(row.getShort());
        int weight = row.getShort();
        int sign = Short.toUnsignedInt(row.getShort());
        int scale = row.getShort();
        if (sign > NEGATIVE) {
            throw column.misfit(sign == NAN ? "NaN" : sign == INFINITY ? "Infinity" : "-Infinity");
        }
        BigDecimal value = BigDecimal.ZERO;
        for (int done = 0; done < groups; ) {
            long digits = 0;
            for (int end = Math.min(groups, done + GROUPS_OF_A_LONG); done < end; done++) {
                digits = digits * GROUP + row.getShort();
            }
            value = value.add(BigDecimal.valueOf(digits, GROUP_DIGITS * (done - weight - 1)));
        }
        return (sign == NEGATIVE ? value.negate() : value).setScale(scale, RoundingMode.UNNECESSARY);
    }

    private void addDecimal(BigDecimal value) {
        BigDecimal scaled = value.setScale(type.scale(), RoundingMode.DOWN);
        if (scaled.compareTo(value) != 0 || scaled.precision() > type.width()) {
            throw column.misfit(value.toPlainString());
        }
        if (isWide) {
            BigInteger units = scaled.unscaledValue();
            low[count] = units.longValue();
            high[count] = units.shiftRight(Long.SIZE).longValue();
        } else {
            low[count] = scaled.scaleByPowerOfTen(type.scale()).longValue();
        }
    }
}
