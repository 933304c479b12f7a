package reckon.input;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import reckon.input.text.DayOrder;
import reckon.input.text.Spelling;
import reckon.input.text.TextType;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * How one CSV column's text becomes its type. It is stricter than DuckDB's reader, which silently rounds 1.5 to a
 * BIGINT, cuts the time off a DATE and drops the offset of a TIMESTAMP.
 */
final class TextCast {
    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,4})?");
    private static final Pattern LEADING_ZERO = Pattern.compile("0\\d.*");
    private static final Pattern YEAR_FIRST = Pattern.compile("-?(\\d{4}.*|\\p{Alpha}+)");
    private static final Pattern OFFSET = Pattern.compile(".*:\\d\\d(\\.\\d+)? ?[-+][0:]*[1-9][\\d:]*");

    /** These read an ISO value as ISO does, or not at all, so that such a value needs no look at the format. */
    private static final Pattern AGREES_WITH_ISO =
            Pattern.compile("|%Y-%-?m-%-?d([ T]%-?H:%-?M:%-?S(\\.%[fgn])?)?|(%-?[dmy][-/. ]|%Y[/.]).*");

    private final Type type;
    private final CsvDialect dialect;
    private final boolean declared;
    private final String format;
    private final boolean readsIso;
    private final byte point;
    private final TextType reader;

    TextCast(String column, Type type, CsvDialect dialect) {
        this.type = type;
        this.dialect = dialect;
        declared = dialect.declared().contains(Layout.keyOf(column));
        point = (byte) dialect.decimalSeparator().charAt(0);
        format = switch (type.kind()) {
            case DATE -> dialect.dateFormat();
            case TIMESTAMP, TIMESTAMPTZ -> dialect.timestampFormat();
            default -> "";
        };
        reader = TextType.of(type, new Spelling((char) point, "", format, format, DayOrder.UNKNOWN), declared);
        readsIso = AGREES_WITH_ISO.matcher(format).matches();
    }

    long usual(byte[] text, int start, int end) {
        return reader.usual(text, start, end);
    }

    /** The conversion for DuckDB, which gives NULL where it fails. */
    String sql(String text) {
        if (!type.children().isEmpty()) {
            // TRY_CAST would put NULL for a bad element and keep the others.
            return "TRY(CAST(" + text + " AS " + type.sql() + "))";
        }
        String value = text;
        if (!format.isEmpty()) {
            value = formatted(text);
        } else if (type.kind() == Type.Kind.DATE) {
            value = "CASE WHEN NOT regexp_matches(" + text + ", '\\d[ T][0:.]*[1-9]\\d*:|:[0:.]*[1-9]') THEN " + text
                    + " END";
        } else if (type.kind() == Type.Kind.BOOLEAN) {
            value = "trim(" + text + ")";
        } else if (isExact() || type.isFloatingPoint()) {
            value = "replace(replace(%s, %s, ''), %s, '.')"
                    .formatted(text, Sql.literal(dialect.thousands()), Sql.literal(dialect.decimalSeparator()));
        }
        return "TRY_CAST(" + value + " AS " + type.sql() + ")";
    }

    /**
     * With a zone in its format, strptime gives an instant, which a cast would move to the run's zone. DuckDB's reader
     * ignores a zone's name, and for a DATE also an offset. So a second zone is appended, which overrides those.
     */
    private String formatted(String text) {
        if (type.kind() == Type.Kind.TIMESTAMPTZ) {
            // strptime reads infinity as the year 1900, and rounds nanoseconds where a cast cuts them.
            String cast = readsIso || format.startsWith("%Y-%m-%d") ? "-?\\pL+|\\d{4}-.*" : "-?\\pL+";
            return ("coalesce(CASE WHEN regexp_full_match(%1$s, '%2$s') THEN TRY_CAST(%1$s AS TIMESTAMPTZ) END,"
                            + " TRY_CAST(%3$s AS TIMESTAMPTZ))")
                    .formatted(text, cast, strptime(text, format));
        }
        if (!format.contains("%z") && !format.contains("%Z")) {
            return strptime(text, format);
        }
        String instant = type.kind() == Type.Kind.DATE
                ? strptime(text + " || ' +00 UTC'", format + " %z %Z")
                : strptime(text + " || ' UTC'", format + " %Z");
        return "timezone('UTC', " + instant + ")";
    }

    private static String strptime(String text, String format) {
        return "try_strptime(" + text + ", " + Sql.literal(format) + ")";
    }

    /** Whether DuckDB's conversion would lose a part of the value, or have to guess. */
    boolean wouldLose(String text) {
        String value = text.strip();
        if (isExact() || type.isFloatingPoint()) {
            value = value.replace(dialect.thousands(), "");
            if ((point != '.' && value.contains("."))
                    || (!declared && LEADING_ZERO.matcher(value).matches())) {
                return true;
            }
            value = value.replace((char) point, '.').replace("_", "");
            return isExact()
                    && NUMBER.matcher(value).matches()
                    && new BigDecimal(value).stripTrailingZeros().scale() > type.scale();
        }
        return switch (type.kind()) {
            case DATE, TIMESTAMPTZ ->
                format.isEmpty() && !YEAR_FIRST.matcher(value).matches();
            case TIMESTAMP ->
                format.isEmpty()
                        && (!YEAR_FIRST.matcher(value).matches()
                                || OFFSET.matcher(value).matches());
            default -> false;
        };
    }

    private boolean isExact() {
        return type.kind() == Type.Kind.DECIMAL || Widening.isInteger(type);
    }

    String advice() {
        return (format.isEmpty() ? "" : " It is read in the format " + format + ".")
                + (declared ? "" : " The type was detected from a sample; give another with the option types.");
    }
}
