package reckon.input.json;

import static reckon.input.text.UsualValues.UNUSUAL;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.text.Spelling;
import reckon.input.text.TextType;
import reckon.input.text.UnusualValues;
import reckon.input.text.UsualValues;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/** Numbers, truth values and times. They convert as a CSV field does, in quotes or not. */
final class Scalars implements Converter {
    private static final Pattern WITH_EXPONENT = Pattern.compile("-?[\\d.]{1,99}[eE]\\+?\\d\\d?");
    private static final int NARROW_DIGITS = 18;
    private static final int OFFSET_BYTES = "+02:00".length();
    private static final long MICROS_PER_MINUTE = 60_000_000;

    private final Type type;
    private final Kind kind;
    private final UnusualValues unusual;
    /** Of a type whose usual values are stored as this one's are. */
    private final TextType usual;

    private final boolean readsZones;

    Scalars(Type type, Spelling spelling, Queries queries) {
        this.type = type;
        kind = type.kind();
        unusual = new UnusualValues(type, TextType.of(type, spelling, true), queries);
        readsZones = (kind == Kind.TIMESTAMPTZ || kind == Kind.TIMESTAMP)
                && spelling.timestampFormat().isEmpty();
        boolean narrows = kind == Kind.DECIMAL && type.width() > NARROW_DIGITS && type.scale() < NARROW_DIGITS;
        usual = TextType.of(
                readsZones ? Type.of(Kind.TIMESTAMP) : narrows ? Type.decimal(NARROW_DIGITS, type.scale()) : type,
                spelling,
                true);
    }

    @Override
    public Vector read(byte[] text, Spans values, int count, Misfits misfits) {
        Vector ids = kind == Kind.UUID ? usualIds(text, values, count) : null;
        if (ids != null) {
            return ids;
        }
        long[] stored = new long[count];
        boolean[] nulls = null;
        boolean allUsual = type.width() <= NARROW_DIGITS;
        int present = 0;
        for (int i = 0; i < count; i++) {
            if (values.isNull(text, i)) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
            } else {
                stored[i] = usual(text, values.start(i), values.end(i));
                allUsual &= stored[i] != UNUSUAL;
                present++;
            }
        }
        Vector.Longs longs = new Vector.Longs(stored, nulls);
        return allUsual && present > 0
                ? longs
                : unusual.fill(
                        longs,
                        i -> textOf(text, values.start(i), values.end(i)),
                        i -> misfits.add(values.start(i), values.end(i), advice(text, values.start(i), values.end(i))));
    }

    /** Null unless all are usual. */
    private static @Nullable Vector usualIds(byte[] text, Spans values, int count) {
        var ids = new Vector.Wides(
                new long[count], new long[count], Vectors.nullsWhere(count, i -> values.isNull(text, i)));
        for (int i = 0; i < count; i++) {
            int start = values.start(i);
            if (!ids.isNull(i)
                    && (text[start] != '"' || !UsualValues.uuid(text, start + 1, values.end(i) - 1, ids, i))) {
                return null;
            }
        }
        return ids;
    }

    private long usual(byte[] text, int start, int end) {
        if (kind == Kind.BOOLEAN) {
            return text[start] == 't' ? 1 : text[start] == 'f' ? 0 : UNUSUAL;
        }
        int quotes = text[start] == '"' ? 1 : 0;
        return end - start == 2 * quotes
                ? UNUSUAL
                : readsZones
                        ? instant(text, start + quotes, end - quotes)
                        : usual.usual(text, start + quotes, end - quotes);
    }

    /** JSON's times mostly end in Z or in an offset. */
    private long instant(byte[] text, int start, int end) {
        if (text[end - 1] == 'Z') {
            return usual.usual(text, start, end - 1);
        }
        int sign = end - OFFSET_BYTES;
        if (sign <= start || text[end - 3] != ':' || (text[sign] != '+' && text[sign] != '-')) {
            return kind == Kind.TIMESTAMP ? usual.usual(text, start, end) : UNUSUAL;
        }
        int hours = twoDigits(text, sign + 1);
        int minutes = twoDigits(text, end - 2);
        long local = usual.usual(text, start, sign);
        if (local == UNUSUAL || hours > 17 || minutes > 59 || (kind == Kind.TIMESTAMP && hours + minutes > 0)) {
            return UNUSUAL;
        }
        return local + (text[sign] == '+' ? -1 : 1) * (hours * 60L + minutes) * MICROS_PER_MINUTE;
    }

    /** 100 if they are none. */
    private static int twoDigits(byte[] text, int at) {
        int tens = Character.digit(text[at], 10);
        int ones = Character.digit(text[at + 1], 10);
        return (tens | ones) < 0 ? 100 : tens * 10 + ones;
    }

    /** No spreadsheet has cut a number such as 1E+3: it is how Java writes that decimal. */
    private String textOf(byte[] text, int start, int end) {
        String written = Grammar.textOf(text, start, end);
        return !type.isFloatingPoint()
                        && isNumber(text[start])
                        && WITH_EXPONENT.matcher(written).matches()
                ? new BigDecimal(written).toPlainString()
                : written;
    }

    private static boolean isNumber(byte first) {
        return first == '-' || Character.isDigit(first);
    }

    private String advice(byte[] text, int start, int end) {
        boolean isTime = kind == Kind.DATE || kind.name().startsWith("TIME");
        if (isNumber(text[start])) {
            return isTime
                    ? "For a count since 1970, declare a BIGINT and convert it, as with epoch_ms"
                    : type.isExact()
                            ? "Declare a DECIMAL that holds all of its digits"
                            : adviceOnText(text, start, end);
        }
        return text[start] != '"'
                ? ""
                : isTime ? adviceOnText(text, start, end) : "Declare a VARCHAR and convert it, if it is sound";
    }

    private String adviceOnText(byte[] text, int start, int end) {
        return unusual.textType().advice(Grammar.textOf(text, start, end)).orElse("");
    }
}
