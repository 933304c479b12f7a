package reckon.coordinator;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.sql.Wording;

/**
 * The variables that a pipeline reads, in the two forms in which nights are compared. Ledgers store both.
 *
 * @param read by name in lower case
 */
record Variables(String sql, SortedMap<String, String> read) {
    private static final Pattern PLAIN_DAY =
            Pattern.compile("\\A\\s*(\\d{4})[-/]0?(\\d{1,2})[-/]0?(\\d{1,2})([ T]00:00(:00)?)?\\s*\\z");
    private static final Pattern DATE = Pattern.compile("(\\d{4})[-/ ](\\d{1,2})(?:[-/ ](\\d{1,2})(?:[ T](.+))?)?");
    private static final Pattern UNDIVIDED = Pattern.compile("\\A(19\\d\\d|20\\d\\d)(0[1-9]|1[0-2])([0-3]\\d)\\z");
    private static final Pattern MIDNIGHT = Pattern.compile("0?0:00(:00(\\.0*)?)? ?(Z|UTC|[+-]\\d\\d(:?\\d\\d)?)?");
    private static final Pattern NO_OFFSET = Pattern.compile("(\\.0*)? ?(Z|UTC|\\+00(:?00)?)?\\z");
    private static final Pattern NUMBER = Pattern.compile("[+-]?\\d{1,40}(\\.\\d{0,40})?");

    /** A hash of each one's text, in which the plainest spellings of a day are one. */
    SortedMap<String, String> texts() {
        SortedMap<String, String> texts = new TreeMap<>(read);
        texts.replaceAll((_, text) -> Billing.hashOf(PLAIN_DAY.matcher(text).replaceFirst("$1-$2-$3")));
        return texts;
    }

    /** A day or a month as it is, and a hash of any other value. Two spellings of one value are equal. */
    SortedMap<String, String> values() {
        SortedMap<String, String> values = new TreeMap<>(read);
        values.replaceAll(this::valueOf);
        return values;
    }

    private String valueOf(String name, String spelled) {
        String text = UNDIVIDED.matcher(spelled.strip()).replaceFirst("$1-$2-$3");
        Matcher date = DATE.matcher(text);
        if (!date.matches()) {
            return Billing.hashOf(
                    NUMBER.matcher(text).matches()
                            ? new BigDecimal(text).stripTrailingZeros().toPlainString()
                            : text.toLowerCase(Locale.ROOT));
        }
        String period =
                date.group(1) + twoDigits(date.group(2)) + (date.group(3) == null ? "" : twoDigits(date.group(3)));
        String time = date.group(4);
        return time == null || MIDNIGHT.matcher(time).matches() || isOnlyCastToDate(name)
                ? period
                : Billing.hashOf(period + " " + NO_OFFSET.matcher(time).replaceFirst(""));
    }

    /** Then a scheduler's time of day is no part of its value. */
    private boolean isOnlyCastToDate(String name) {
        List<String> tokens = Wording.tokens(sql);
        return IntStream.range(0, tokens.size() - 2)
                .filter(at -> tokens.get(at).equalsIgnoreCase("getvariable")
                        && tokens.get(at + 2).equalsIgnoreCase("'" + name + "'"))
                .mapToObj(at -> String.join(" ", tokens.subList(at + 3, Math.min(tokens.size(), at + 8))) + " ")
                .allMatch(Pattern.compile("(?i)\\) (AS|: ?:) DATE .*").asMatchPredicate());
    }

    private static String twoDigits(String number) {
        return (number.length() == 1 ? "-0" : "-") + number;
    }
}
