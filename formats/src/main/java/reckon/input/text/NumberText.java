package reckon.input.text;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reckon.plan.Type;

/** Reads decimal digits as one type of number. */
final class NumberText {
    /** More than any DOUBLE needs. It bounds the cost of a hostile field. */
    private static final int MAX_CHARACTERS = 1100;

    private static final Pattern NOT_FINITE = Pattern.compile("(?i)[-+]?(nan|inf|infinity)");

    private static final Pattern AS_IN_JAVA = Pattern.compile("-?[1-9]\\.\\d+E([7-9]|[1-9]\\d+)");

    private final Type type;
    private final Spelling spelling;
    private final Strictness strictness;
    private final Pattern grammar;

    NumberText(Type type, Spelling spelling, Strictness strictness) {
        this.type = type;
        this.spelling = spelling;
        this.strictness = strictness;
        String groups = spelling.thousands().isEmpty()
                ? ""
                : "[1-9]\\d{0,2}(?:" + Pattern.quote(spelling.thousands()) + "\\d{3})++|";
        grammar = Pattern.compile("([-+]?)(" + groups + "\\d*+)(?:" + Pattern.quote(String.valueOf(spelling.point()))
                + "(\\d*+))?([eE][-+]?\\d{1,3})?");
    }

    @Nullable
    Exact read(String text) {
        BigDecimal number = number(text);
        if (number == null) {
            boolean fits = type.isFloatingPoint()
                    && strictness == Strictness.DECLARED
                    && NOT_FINITE.matcher(text).matches();
            return fits ? new Exact(text, null) : null;
        }
        if (spelling.doubt().holdsFor(type) && PointDoubt.mayBeGrouped(text)) {
            return null;
        }
        return type.isFloatingPoint() ? floating(number, text.startsWith("-")) : exact(number);
    }

    /** The number with all the digits that the text has, or null if the text is something else. */
    @Nullable
    BigDecimal number(String text) {
        Matcher parts = grammar.matcher(text);
        if (text.length() > MAX_CHARACTERS || !parts.matches()) {
            return null;
        }
        String whole = parts.group(2).replace(spelling.thousands(), "");
        String fraction = parts.group(3) == null ? "" : parts.group(3);
        String exponent = parts.group(4) == null ? "" : parts.group(4);
        if (whole.isEmpty() && fraction.isEmpty()) {
            return null;
        }
        BigDecimal number = new BigDecimal(parts.group(1) + whole + "." + fraction + exponent);
        // 1.23457E+17 is what a spreadsheet leaves of an id: the zeros that the exponent adds are made up.
        boolean addsZeros = number.scale() < 0;
        if (strictness == Strictness.DECLARED) {
            return addsZeros && !type.isFloatingPoint() ? null : number;
        }
        // Java, and so Spark, writes every DOUBLE from ten million on in this form, and leaves out no digit.
        boolean fromJava = type.isFloatingPoint() && AS_IN_JAVA.matcher(text).matches();
        boolean pointless = parts.group(3) == null;
        boolean code = (whole.length() > 1 && whole.startsWith("0"))
                || (pointless && (text.startsWith("+") || (!exponent.isEmpty() && !exponent.contains("-"))));
        boolean showsAnotherType = strictness == Strictness.DETECTING
                && !(pointless && exponent.isEmpty())
                && !type.isFloatingPoint()
                && type.kind() != Type.Kind.DECIMAL;
        return (addsZeros && !fromJava) || code || showsAnotherType ? null : number;
    }

    private @Nullable Exact exact(BigDecimal number) {
        BigDecimal scaled = number.setScale(type.scale(), RoundingMode.DOWN);
        BigInteger stored = scaled.unscaledValue();
        boolean unsigned = stored.signum() >= 0;
        int bits = stored.bitLength();
        boolean inRange = switch (type.kind()) {
            case TINYINT -> bits < 8;
            case SMALLINT -> bits < 16;
            case INTEGER -> bits < 32;
            case BIGINT -> bits < 64;
            // It is published as DECIMAL(38,0).
            case HUGEINT -> strictness == Strictness.DECLARED ? bits < 128 : scaled.precision() <= 38;
            case UTINYINT -> unsigned && bits <= 8;
            case USMALLINT -> unsigned && bits <= 16;
            case UINTEGER -> unsigned && bits <= 32;
            case UBIGINT -> unsigned && bits <= 64;
            case UHUGEINT -> unsigned && bits <= 128;
            default -> scaled.precision() <= type.width();
        };
        return inRange && scaled.compareTo(number) == 0 ? new Exact(scaled.toPlainString(), stored) : null;
    }

    /** Nothing is lost if the nearest binary number, written with as many digits, gives the same ones back. */
    private @Nullable Exact floating(BigDecimal number, boolean negative) {
        boolean single = type.kind() == Type.Kind.FLOAT;
        double value = Math.copySign(single ? number.floatValue() : number.doubleValue(), negative ? -1 : 1);
        if (Double.isInfinite(value)) {
            return null;
        }
        String shortest = single ? Float.toString((float) value) : Double.toString(value);
        boolean same = new BigDecimal(shortest).compareTo(number) == 0
                || new BigDecimal(value)
                                .round(new MathContext(number.precision(), RoundingMode.HALF_EVEN))
                                .compareTo(number)
                        == 0;
        return same ? Exact.of(shortest, Double.doubleToRawLongBits(value)) : null;
    }
}
