package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.csv.TotalsLine;
import reckon.input.text.Exact;
import reckon.input.text.Spelling;
import reckon.input.text.TextType;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * A stored column for which a folder gives a value too. DuckDB and Spark would take the folder's, so the two must agree. A
 * key that says less, as a day does of a time or a month of a date, is not compared.
 */
record KeyedColumn(String name, String key, BiPredicate<Vector, Integer> agrees) {
    private static final Predicate<String> NUMBER =
            Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?").asMatchPredicate();
    private static final Predicate<String> DAY_OR_MONTH =
            Pattern.compile("\\d\\d?").asMatchPredicate();
    private static final Pattern COMPACT_DATE = Pattern.compile("((?:19|20)\\d\\d)(0[1-9]|1[0-2])([0-3]\\d)");

    /** By the name of a key, the dates in which its place is a group. With slashes, day and month can be in either order. */
    private static final Map<String, Pattern> PARTS_OF_DATES = Map.of(
            "day",
            Pattern.compile(
                    "(?:19|20)\\d\\d(?:[01]\\d(\\d\\d)|[-/]\\d\\d[-/](\\d\\d).*)|(?:(\\d\\d)\\.\\d\\d\\.|(\\d\\d)/(\\d\\d)/)\\d{4}.*"),
            "month",
            Pattern.compile(
                    "(?:19|20)\\d\\d(?:([01]\\d)(?:[0-3]\\d)?|[-/](\\d\\d)(?:[-/].*)?)|(?:\\d\\d\\.(\\d\\d)\\.|(\\d\\d)/(\\d\\d)/)\\d{4}.*"));

    static Set<String> partsOfDates() {
        return PARTS_OF_DATES.keySet();
    }

    /**
     * @param key the folder's value, decoded
     * @param mayBePart whether it may be a part of a stored date
     */
    static Optional<KeyedColumn> of(String name, Type type, String key, boolean mayBePart) {
        if (type.equals(Type.VARCHAR)) {
            String bare = bare(key);
            return Optional.of(new KeyedColumn(name, key, (values, row) -> {
                String text = Vectors.text(values, row);
                return text.equals(key)
                        || text.isEmpty()
                        || ((NUMBER.test(key) && NUMBER.test(text))
                                ? new BigDecimal(key).compareTo(new BigDecimal(text)) == 0
                                : bare(text).equals(bare))
                        || (mayBePart && isPartOfDate(name, key, text))
                        || (!DAY_OR_MONTH.test(key)
                                && text.matches("\\d{4}-\\d\\d.*")
                                && bare(text).startsWith(bare))
                        || TotalsLine.isLabel(text);
            }));
        }
        if (type.isFloatingPoint()) {
            return Optional.of(key).filter(NUMBER).map(_ -> ofFloats(name, key, mayBePart));
        }
        if (type.kind() != Type.Kind.DATE
                && type.scale() == 0
                && key.matches("\\d{4}-\\d\\d-\\d\\d")
                && !type.kind().name().startsWith("TIME")) {
            return Optional.of(ofCompactDates(name, key));
        }
        Matcher compact = COMPACT_DATE.matcher(key);
        String spelled = type.kind() == Type.Kind.DATE && compact.matches() ? compact.replaceFirst("$1-$2-$3") : key;
        if (type.kind().name().startsWith("TIME") || (type.kind() == Type.Kind.DATE && !spelled.matches("\\d{4}-.*"))) {
            return Optional.empty();
        }
        return TextType.of(type, Spelling.PLAIN, true)
                .read(spelled)
                .map(Exact::stored)
                .map(value -> {
                    long low = value.longValue();
                    long high = value.shiftRight(Long.SIZE).longValue();
                    return new KeyedColumn(name, key, (values, row) -> {
                        if (values instanceof Vector.Wides wides && wides.high()[row] != high) {
                            return false;
                        }
                        long stored = lowOf(values, row).orElse(low);
                        return stored == low
                                || (mayBePart && type.scale() == 0 && isPartOfDate(name, key, Long.toString(stored)));
                    });
                });
    }

    /** A NaN is a gap, as pandas may write one. A DOUBLE may have been widened from a FLOAT. */
    private static KeyedColumn ofFloats(String name, String key, boolean mayBePart) {
        double value = Double.parseDouble(key);
        double single = Float.parseFloat(key);
        return new KeyedColumn(name, key, (values, row) -> {
            double stored = Double.longBitsToDouble(lowOf(values, row).orElseThrow());
            return Double.isNaN(stored)
                    || stored == value
                    || stored == single
                    || (mayBePart && isPartOfDate(name, key, Long.toString((long) stored)));
        });
    }

    /** Of the numbers under a key such as 2027-01-04, only one such as 20270105 is known to be another day. */
    private static KeyedColumn ofCompactDates(String name, String key) {
        long value = Long.parseLong(key.replace("-", ""));
        return new KeyedColumn(name, key, (values, row) -> {
            long stored = lowOf(values, row).orElse(value);
            return stored == value
                    || !COMPACT_DATE.matcher(Long.toString(stored)).matches();
        });
    }

    private static OptionalLong lowOf(Vector values, int row) {
        if (values instanceof Vector.Wides wides) {
            return OptionalLong.of(wides.low()[row]);
        }
        return values instanceof Vector.Longs longs ? OptionalLong.of(longs.values()[row]) : OptionalLong.empty();
    }

    /** As under {@code year=2027/month=01/day=04}, where the column has the whole date as a text or a number. */
    private static boolean isPartOfDate(String name, String key, String value) {
        Pattern dates = PARTS_OF_DATES.get(name.toLowerCase(Locale.ROOT));
        if (dates == null || !DAY_OR_MONTH.test(key)) {
            return false;
        }
        Matcher date = dates.matcher(value);
        return date.matches()
                && IntStream.rangeClosed(1, date.groupCount())
                        .mapToObj(date::group)
                        .anyMatch(part -> part != null && Integer.parseInt(part) == Integer.parseInt(key));
    }

    /** Writers change the case, the accents and the signs that a folder's name may not have, and pad numbers. */
    private static String bare(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFKD)
                .toLowerCase(Locale.ROOT)
                .replace("ß", "ss")
                .replaceAll("(?<=[aou])e", "")
                .replaceAll("[^\\p{L}\\p{N}]", "")
                .replaceFirst("^0+", "");
    }

    boolean agreesWith(Vector values, int count) {
        for (int row = 0; row < count; row++) {
            if (!values.isNull(row) && !agrees.test(values, row)) {
                return false;
            }
        }
        return true;
    }

    Vector checked(Vector values, int count) {
        if (!agreesWith(values, count)) {
            throw new ReckonException(
                    DATA,
                    "its folder gives " + Sql.identifier(name) + " the value " + Sql.literal(key)
                            + ", but its column of that name has another. Move the file or rename the folder, or give hive_partitioning = false to go by the column.");
        }
        return values;
    }
}
