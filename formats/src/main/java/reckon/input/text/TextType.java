package reckon.input.text;

import static reckon.input.text.UsualValues.UNUSUAL;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Type;

/**
 * Reads texts as one type. A text fits only if all of it is the value and the type holds all of the value; spaces
 * around it do not count. DuckDB's own cast rounds 1.5 to an integer, skips the PM of a time and reads 27 as a year.
 */
public final class TextType {
    /** Trailing zeros of a fraction, spaces and quotes: what two spellings of one nested value may differ in. */
    private static final String BARE =
            "regexp_replace(lower(%s), '(\\.\\d*[1-9])0+\\b|\\.0+\\b|[\\s''\"]', '\\1', 'g')";

    private static final Pattern INTERVAL = Pattern.compile(
            "(?=.{1,200}$)(-?\\d+(\\.\\d+)? *\\p{Alpha}+ *)*+(-?\\d+:\\d\\d(:\\d\\d(\\.\\d{1,6})?)?|ago)?");

    private static final Type WIDE_DECIMAL = Type.decimal(38, 9);

    private final Type type;
    private final Spelling spelling;
    private final Strictness strictness;
    private final byte point;
    private final boolean doubtsPoint;
    private final boolean readsIso;
    /** An exact number of so many surely fits. */
    private final int usualDigits;

    private final Function<String, @Nullable Exact> reader;

    TextType(Type type, Spelling spelling, Strictness strictness) {
        this.type = type;
        this.spelling = spelling;
        this.strictness = strictness;
        point = (byte) spelling.point();
        doubtsPoint = !hasDate(type) && spelling.doubt().holdsFor(type);
        readsIso = TimeText.readsIso(type, spelling);
        usualDigits = switch (type.kind()) {
            case BIGINT -> 18;
            case INTEGER -> 9;
            case SMALLINT -> 4;
            case DECIMAL -> type.width() > 18 ? 0 : type.width();
            default -> 0;
        };
        reader = switch (type.kind()) {
            case TINYINT,
                    SMALLINT,
                    INTEGER,
                    BIGINT,
                    HUGEINT,
                    UTINYINT,
                    USMALLINT,
                    UINTEGER,
                    UBIGINT,
                    UHUGEINT,
                    DECIMAL,
                    FLOAT,
                    DOUBLE -> new NumberText(type, spelling, strictness)::read;
            case DATE, TIME, TIMETZ, TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP, TIMESTAMP_NS, TIMESTAMPTZ ->
                new TimeText(type, spelling, strictness)::read;
            case BOOLEAN -> text -> truth(text, strictness == Strictness.DECLARED);
            case INTERVAL -> text -> INTERVAL.matcher(text).matches() ? new Exact(text, null) : null;
            case UUID, VARCHAR, BLOB, LIST, ARRAY, STRUCT, MAP -> text -> new Exact(text, null);
        };
    }

    /** @param declared whether the pipeline gave the type. If not, a code such as {@code 007} is no number. */
    public static TextType of(Type type, Spelling spelling, boolean declared) {
        return new TextType(type, spelling, declared ? Strictness.DECLARED : Strictness.DETECTED);
    }

    /** The value, or nothing if the text does not fit. */
    public Optional<Exact> read(String text) {
        boolean verbatim = type.kind() == Type.Kind.VARCHAR || type.kind() == Type.Kind.BLOB;
        return Optional.ofNullable(reader.apply(verbatim ? text : text.strip()));
    }

    /**
     * The option without which a text that does not fit may still be sound.
     *
     * @param given those of decimal_separator and thousands that the pipeline gives
     */
    public Optional<String> settlingOption(String text, List<String> given) {
        if (hasDate(type)) {
            return TimeText.missingFormat(type, spelling).filter(_ -> OtherSpellings.mayBeDate(text));
        }
        if (!(type.isExact() || type.isFloatingPoint()) || text.chars().noneMatch(Character::isDigit)) {
            return Optional.empty();
        }
        if (strictness == Strictness.DECLARED) {
            // A number in the file's own spelling is only too large or too fine for its type.
            return OtherSpellings.optionForNumber(text.strip(), type, spelling, given)
                    .filter(_ -> new NumberText(type, spelling, strictness).number(text.strip()) == null);
        }
        return Stream.of(Type.DOUBLE, WIDE_DECIMAL)
                .flatMap(wider -> OtherSpellings.optionForNumber(text.strip(), wider, spelling, given).stream())
                .findFirst()
                .map(_ -> "types");
    }

    public boolean hasDoubtfulPoint(String text) {
        return (type.isExact() || type.isFloatingPoint())
                && spelling.doubt().holdsFor(type)
                && PointDoubt.mayBeGrouped(text)
                && (spelling.doubt() != PointDoubt.IF_IT_WOULD_FIT
                        || text.strip().endsWith("0".repeat(3 - type.scale())));
    }

    static boolean hasDate(Type type) {
        return type.kind() == Type.Kind.DATE || type.kind().name().startsWith("TIMESTAMP");
    }

    /** What may help if this text does not fit, as a sentence without its full stop. */
    public Optional<String> advice(String text) {
        boolean isDate = type.kind() == Type.Kind.DATE;
        if (hasDate(type)) {
            String format = isDate ? spelling.dateFormat() : spelling.timestampFormat();
            if (!format.isEmpty()) {
                return Optional.of("It is read in the format " + format);
            }
            return Optional.of(
                    readsIso && text.matches("\\s*\\d{4}-\\d\\d-\\d\\d.+")
                            ? "Only a TIMESTAMP has a time, a TIMESTAMP_NS nanoseconds, and a TIMESTAMPTZ a zone such as +02 or Europe/Berlin"
                            : isDate
                                    ? "Give its format, as in dateformat = '%d/%m/%Y'"
                                    : "Give its format, as in timestampformat = '%d/%m/%Y %H:%M'");
        }
        if (hasDoubtfulPoint(text) && !spelling.thousands().isEmpty()) {
            return Optional.of(
                    "Files with this one's delimiter mostly mark decimals so. Read it apart, or give delim if it means thousands");
        }
        if (hasDoubtfulPoint(text)) {
            return Optional.of(
                    "Its point can mark thousands or decimals. Give thousands = '.' and decimal_separator = ',',"
                            + " or decimal_separator = '.'");
        }
        if (text.matches(".*\\d[eE]\\+?\\d+")) {
            return Optional.of("A spreadsheet writes a long number so, and loses its last digits");
        }
        if (text.matches(".*\\d([, ']\\d|\\.\\d+\\.).*") || spelling.point() != '.') {
            return Optional.of("The options decimal_separator and thousands say how numbers are written");
        }
        return Optional.of("A DECIMAL holds up to 38 digits exactly")
                .filter(_ -> type.isFloatingPoint() && text.matches("[-.\\d]{8,}"));
    }

    /** What {@link #read} would store, many times faster, or {@link UsualValues#UNUSUAL} if that must be asked. */
    public long usual(byte[] text, int start, int end) {
        if (doubtsPoint && mayEndInThousands(text, start, end)) {
            return UNUSUAL;
        }
        if (usualDigits > 0) {
            long value = UsualValues.exact(text, start, end, usualDigits, type.scale(), point);
            return value == UNUSUAL && type.kind() == Type.Kind.BIGINT ? UsualValues.longest(text, start, end) : value;
        }
        return switch (type.kind()) {
            case DOUBLE -> UsualValues.floating(text, start, end, point);
            case DATE -> readsIso ? UsualValues.date(text, start, end) : UNUSUAL;
            case TIMESTAMP -> readsIso ? UsualValues.timestamp(text, start, end) : UNUSUAL;
            default -> UNUSUAL;
        };
    }

    private boolean mayEndInThousands(byte[] text, int start, int end) {
        return end - start > ".000".length() && text[end - ".000".length()] == point;
    }

    /** SQL that turns SQL for an {@link Exact#text} into the type, or into NULL if it does not fit. */
    public String cast(String text) {
        if (type.kind() == Type.Kind.TIMESTAMP) {
            return "CASE WHEN %1$s LIKE '%%+00' OR contains(%1$s, '/') THEN TRY_CAST(TRY_CAST(%1$s AS TIMESTAMPTZ) AS TIMESTAMP) ELSE TRY_CAST(%1$s AS TIMESTAMP) END"
                    .formatted(text);
        }
        if (type.children().isEmpty()) {
            return "TRY_CAST(" + text + " AS " + type.sql() + ")";
        }
        // A nested value lost nothing if it is written back as it came.
        String value = "TRY(CAST(" + text + " AS " + type.sql() + "))";
        return "CASE WHEN " + BARE.formatted("CAST(" + value + " AS VARCHAR)") + " = " + BARE.formatted(text) + " THEN "
                + value + " END";
    }

    private static @Nullable Exact truth(String text, boolean declared) {
        String word = text.toLowerCase(Locale.ROOT);
        return switch (word) {
            case "true", "false" -> Exact.of(word, word.equals("true") ? 1 : 0);
            case "t", "yes", "y", "1" -> declared ? Exact.of("true", 1) : null;
            case "f", "no", "n", "0" -> declared ? Exact.of("false", 0) : null;
            default -> null;
        };
    }
}
