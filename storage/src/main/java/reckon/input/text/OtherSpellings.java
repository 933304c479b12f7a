package reckon.input.text;

import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Type;

/** Tells a bad value from one that is only spelt in a way that the pipeline has not declared. No row gets a value from it. */
final class OtherSpellings {
    private static final List<String> THOUSANDS = List.of("", ".", ",", "'", "\u2019", " ", "\u00a0", "\u202f");

    private static final Pattern CLOCK = Pattern.compile("(?<!\\d)\\d\\d?(:\\d\\d){1,2}");
    private static final Pattern VALID_CLOCK = Pattern.compile("([01]?\\d|2[0-4]):[0-5]\\d(:([0-5]\\d|60))?");

    /** As 20270104, or a count of days or seconds. Zeros or nines alone stand for no date. */
    private static final Pattern COMPACT = Pattern.compile("(?!(0+|9+)\\b)(\\d{6}|\\d{5}([.,]\\d+)?$)");

    /** A day and a year, with a word of any language before or between them. */
    private static final Pattern NAMED_MONTH =
            Pattern.compile("(?=(\\D*+\\d++)?\\D*\\p{L}{3})\\D*+(DAY\\D++YEAR|YEAR\\D++DAY)(?!\\d)"
                    .replace("DAY", "(0?[1-9]|[12]\\d|3[01])")
                    .replace("YEAR", "(\\d\\d){1,2}"));

    private static final Pattern THREE_NUMBERS = Pattern.compile("\\D*+(\\d{1,4})\\D++(\\d\\d?)\\D++(\\d{1,4})(?!\\d)");

    private OtherSpellings() {}

    static boolean mayBeDate(String text) {
        Matcher clock = CLOCK.matcher(text);
        if (clock.find() && !VALID_CLOCK.matcher(clock.group()).matches()) {
            return false;
        }
        String day = clock.replaceFirst(" ").strip();
        Matcher numbers = THREE_NUMBERS.matcher(day);
        return COMPACT.matcher(day).lookingAt()
                || NAMED_MONTH.matcher(day).lookingAt()
                || (numbers.lookingAt()
                        && (isDay(numbers.group(1), numbers.group(2), numbers.group(3))
                                || isDay(numbers.group(3), numbers.group(2), numbers.group(1))
                                || isDay(numbers.group(3), numbers.group(1), numbers.group(2))));
    }

    private static boolean isDay(String year, String month, String day) {
        int number = Integer.parseInt(month);
        return year.length() % 2 == 0
                && number >= 1
                && number <= 12
                && YearMonth.of(Integer.parseInt(year), number).isValidDay(Integer.parseInt(day));
    }

    /** An option, other than the given ones, that a spelling needs in which the text fits the type. */
    static Optional<String> optionForNumber(String text, Type type, Spelling own, List<String> given) {
        Stream<Character> points = given.contains("decimal_separator") ? Stream.of(own.point()) : Stream.of('.', ',');
        List<String> marks = given.contains("thousands") ? List.of(own.thousands()) : THOUSANDS;
        return points.flatMap(point -> marks.stream()
                        .filter(mark -> !mark.equals(point.toString()))
                        .map(mark -> new Spelling(point, mark, "", "", DayOrder.UNKNOWN, PointDoubt.NONE)))
                .filter(other -> new NumberText(type, other, Strictness.DECLARED).read(text) != null)
                .map(other -> other.point() == own.point() ? "thousands" : "decimal_separator")
                .findFirst();
    }
}
