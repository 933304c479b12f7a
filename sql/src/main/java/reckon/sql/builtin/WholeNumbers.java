package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static reckon.sql.NativeCalls.MEMORY;

import java.lang.foreign.Arena;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.Optional;
import reckon.sql.exact.Amount;

/**
 * One of DuckDB's vectors of integers or DECIMALs, whose values are whole numbers of units.
 *
 * @param values the address of the first
 * @param width the digits of a DECIMAL, or 0 for an integer
 */
public record WholeNumbers(long values, int bytes, boolean isSigned, int width, int scale) {
    /** The bytes by {@code duckdb_type}, negative if the type has a sign. */
    static final Map<Integer, Integer> INTEGERS =
            Map.of(2, -1, 3, -2, 4, -4, 5, -8, 16, -16, 6, 1, 7, 2, 8, 4, 9, 8, 32, 16);

    private static final int DECIMAL = 19;

    public static int typeOf(long vector) {
        return (int) ofType(CastApi.GET_TYPE_ID, vector);
    }

    private static long ofType(CastApi property, long vector) {
        long type = CastApi.VECTOR_GET_COLUMN_TYPE.call(vector);
        try (Arena arena = Arena.ofConfined()) {
            long value = property.call(type);
            CastApi.DESTROY_LOGICAL_TYPE.destroy(type, arena);
            return value;
        }
    }

    /** Empty if the vector has another type. */
    public static Optional<WholeNumbers> of(long vector) {
        int type = typeOf(vector);
        long values = CastApi.VECTOR_GET_DATA.call(vector);
        if (type != DECIMAL) {
            return Optional.ofNullable(INTEGERS.get(type))
                    .map(bytes -> new WholeNumbers(values, Math.abs(bytes), bytes < 0, 0, 0));
        }
        int width = (byte) ofType(CastApi.DECIMAL_WIDTH, vector);
        int bytes = width <= 4 ? 2 : width <= 9 ? 4 : width <= 18 ? 8 : 16;
        return Optional.of(new WholeNumbers(values, bytes, true, width, (byte) ofType(CastApi.DECIMAL_SCALE, vector)));
    }

    public Amount at(long row) {
        long place = values + row * bytes;
        long low = switch (bytes) {
            case 1 -> MEMORY.get(JAVA_BYTE, place);
            case 2 -> MEMORY.get(JAVA_SHORT, place);
            case 4 -> MEMORY.get(JAVA_INT, place);
            default -> MEMORY.get(JAVA_LONG, place);
        };
        if (!isSigned && bytes < Long.BYTES) {
            low &= (1L << (bytes * Byte.SIZE)) - 1;
        }
        long high = bytes > Long.BYTES ? MEMORY.get(JAVA_LONG, place + Long.BYTES) : isSigned ? low >> 63 : 0;
        if (high == low >> 63 && (isSigned || high == 0)) {
            return Amount.decimal(low, scale);
        }
        BigInteger upper = isSigned ? BigInteger.valueOf(high) : unsigned(high);
        return Amount.decimal(upper.shiftLeft(Long.SIZE).or(unsigned(low)), scale);
    }

    private static BigInteger unsigned(long bits) {
        BigInteger value = BigInteger.valueOf(bits & Long.MAX_VALUE);
        return bits < 0 ? value.setBit(Long.SIZE - 1) : value;
    }

    /** @return whether the type holds this whole number */
    public boolean set(long row, Amount units) {
        return switch (units) {
            case Amount.Small small -> set(row, small.numerator());
            case Amount.Large large -> set(row, large.numerator());
            case Amount.Inexact(double value) -> set(row, value);
        };
    }

    boolean set(long row, double units) {
        return Math.abs(units) < 1e18
                ? set(row, (long) units)
                : Double.isFinite(units) && set(row, new BigDecimal(units).toBigInteger());
    }

    private boolean set(long row, long units) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(units < 0 ? ~units : units);
        return (width == 0 ? holds(bits, units < 0) : width > 18 || Math.abs(units) < Math.powExact(10L, width))
                && write(row, units, units >> 63);
    }

    private boolean set(long row, BigInteger units) {
        return (width == 0
                        ? holds(units.bitLength(), units.signum() < 0)
                        : units.abs().compareTo(BigInteger.TEN.pow(width)) < 0)
                && write(row, units.longValue(), units.shiftRight(Long.SIZE).longValue());
    }

    private boolean holds(int bits, boolean isNegative) {
        return isSigned ? bits < bytes * Byte.SIZE : !isNegative && bits <= bytes * Byte.SIZE;
    }

    private boolean write(long row, long low, long high) {
        long place = values + row * bytes;
        switch (bytes) {
            case 1 -> MEMORY.set(JAVA_BYTE, place, (byte) low);
            case 2 -> MEMORY.set(JAVA_SHORT, place, (short) low);
            case 4 -> MEMORY.set(JAVA_INT, place, (int) low);
            default -> MEMORY.set(JAVA_LONG, place, low);
        }
        if (bytes > Long.BYTES) {
            MEMORY.set(JAVA_LONG, place + Long.BYTES, high);
        }
        return true;
    }
}
