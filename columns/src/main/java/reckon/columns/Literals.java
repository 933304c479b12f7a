package reckon.columns;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;
import reckon.plan.Expr;
import reckon.plan.Type;

/** Reads the plainest text forms of literals. It declines any that DuckDB would round, refuse, or read by its zone. */
public final class Literals {
    private static final Pattern EXACT_NUMBER = Pattern.compile("-?\\d{1,39}(\\.\\d{1,38})?");
    private static final Pattern FLOATING_NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][-+]?\\d{1,3})?");
    private static final Pattern MOMENT = Pattern.compile(
            "(\\d{4}-\\d\\d-\\d\\d)(?: (\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,6})?)([-+]\\d\\d(?::\\d\\d)?)?)?");

    private Literals() {}

    /** The literal as one row. */
    public static Optional<Vector> parse(Expr.Literal literal) {
        Type type = literal.of();
        String text = literal.text();
        if (text == null) {
            return Optional.of(Vectors.nulls(type, 1));
        }
        return switch (type.kind()) {
            case VARCHAR -> type.equals(Type.VARCHAR) ? Optional.of(Vectors.strings(List.of(text))) : Optional.empty();
            case BOOLEAN -> text.equals("true") ? row(1) : text.equals("false") ? row(0) : Optional.empty();
            case FLOAT, DOUBLE -> floating(type, text);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> moment(type, text);
            default -> exact(type, text);
        };
    }

    /** The size of an integer type of up to 64 bits, else 0. */
    static int integerBits(Type type) {
        return switch (type.kind()) {
            case TINYINT, UTINYINT -> 8;
            case SMALLINT, USMALLINT -> 16;
            case INTEGER, UINTEGER -> 32;
            case BIGINT, UBIGINT -> 64;
            default -> 0;
        };
    }

    static boolean isUnsigned(Type type) {
        return switch (type.kind()) {
            case UTINYINT, USMALLINT, UINTEGER, UBIGINT, UHUGEINT -> true;
            default -> false;
        };
    }

    private static Optional<Vector> exact(Type type, String text) {
        if (!EXACT_NUMBER.matcher(text).matches()) {
            return Optional.empty();
        }
        BigDecimal number = new BigDecimal(text);
        if (number.scale() > type.scale() || (isUnsigned(type) && text.startsWith("-"))) {
            return Optional.empty();
        }
        BigInteger unscaled = number.movePointRight(type.scale()).toBigIntegerExact();
        if (!fits(type, unscaled)) {
            return Optional.empty();
        }
        if (Vectors.isWide(type)) {
            long high = unscaled.shiftRight(Long.SIZE).longValue();
            return Optional.of(new Wides(new long[] {unscaled.longValue()}, new long[] {high}, null));
        }
        return row(unscaled.longValue());
    }

    private static boolean fits(Type type, BigInteger unscaled) {
        int bits = unscaled.bitLength() + (isUnsigned(type) ? 0 : 1);
        return switch (type.kind()) {
            case DECIMAL -> unscaled.abs().compareTo(BigInteger.TEN.pow(type.width())) < 0;
            case HUGEINT, UHUGEINT -> bits <= 128;
            default -> bits <= integerBits(type);
        };
    }

    private static Optional<Vector> floating(Type type, String text) {
        if (!FLOATING_NUMBER.matcher(text).matches()) {
            return Optional.empty();
        }
        double value = type.kind() == Type.Kind.FLOAT ? Float.parseFloat(text) : Double.parseDouble(text);
        return Double.isFinite(value) ? row(Double.doubleToRawLongBits(value)) : Optional.empty();
    }

    private static Optional<Vector> moment(Type type, String text) {
        Matcher parts = MOMENT.matcher(text);
        if (!parts.matches() || (parts.group(3) != null) != (type.kind() == Type.Kind.TIMESTAMPTZ)) {
            return Optional.empty();
        }
        try {
            if (type.kind() == Type.Kind.DATE) {
                return row(LocalDate.parse(text).toEpochDay());
            }
            LocalDateTime time =
                    LocalDateTime.parse(parts.group(1) + "T" + (parts.group(2) == null ? "00:00" : parts.group(2)));
            ZoneOffset offset = parts.group(3) == null ? ZoneOffset.UTC : ZoneOffset.of(parts.group(3));
            return row(time.toEpochSecond(offset) * 1_000_000 + time.get(ChronoField.MICRO_OF_SECOND));
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    private static Optional<Vector> row(long value) {
        return Optional.of(new Longs(new long[] {value}, null));
    }
}
