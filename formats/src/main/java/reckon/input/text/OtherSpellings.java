package reckon.input.text;

import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.plan.Type;

/** Tells a bad value from one that is only spelt in a way that the pipeline has not declared. No row gets a value from it. */
final class OtherSpellings {
    static final List<String> THOUSANDS = List.of("", ".", ",", "'", "\u2019", " ", "\u00a0", "\u202f");

    /** Reckon's own spellings, in which the places of the day and the clock are known. */
    private static final Pattern USUAL = Pattern.compile(
            "(?<day>\\d{4}[-/]\\d\\d?[-/]\\d\\d?(?!\\d)|\\d\\d?[-./]\\d\\d?[-./]\\d{4}(?!\\d))([ T]+(?<clock>\\d\\d?(:\\d\\d){1,2}))?");

    private static final Pattern VALID_CLOCK = Pattern.compile("([01]?\\d|2[0-4]):[0-5]\\d(:([0-5]\\d|60))?");

    /** Among numbers alone, one that stands apart is no part of the day. */
    private static final Pattern LONE_CLOCK =
            Pattern.compile("(?<![^ T])" + VALID_CLOCK.pattern() + "(\\.\\d+)?(?![\\d:.])");

    /** A count of seconds or of recent days, or a day with its clock in one number. Zeros or nines alone stand for no date. */
    private static final Pattern COUNT =
            Pattern.compile("(?<!\\d)(?!(0+|9+)\\b)(\\d{9}|\\d{7}(?!\\d)|^[2-6]\\d{4}([.,]\\d+)?$)");

    /** A day without marks, such as 20270104, 01042027 or 270104. */
    private static final List<Pattern> COMPACT = Stream.of(
                    "(\\d{4}|\\d\\d)(\\d\\d)(\\d\\d)", "(\\d\\d)(\\d\\d)(\\d{4})")
            .map(parts -> Pattern.compile("(?<!\\d)" + parts + "(?!\\d)"))
            .toList();

    private static final Pattern NUMBER = Pattern.compile("\\d+");
    private static final Pattern WORD = Pattern.compile("\\p{L}{3}");

    private OtherSpellings() {}

    /**
     * Whether a real day can be read anywhere in it. What stands around that day is not judged, since nothing tells a clock
     * from a year in an unknown spelling, as in 04JAN27:10:15:00.
     */
    static boolean mayBeDate(String text) {
        String bare = text.strip();
        Matcher usual = USUAL.matcher(bare);
        if (usual.lookingAt()) {
            String clock = usual.group("clock");
            return hasDay(usual.group("day"))
                    && (clock == null || VALID_CLOCK.matcher(clock).matches());
        }
        String rest = WORD.matcher(bare).find()
                ? bare
                : LONE_CLOCK.matcher(bare).replaceFirst("").strip();
        return COUNT.matcher(rest).find()
                || hasDay(rest)
                || COMPACT.stream().anyMatch(day -> hasDay(day.matcher(rest).replaceAll("$1-$2-$3")));
    }

    /** Three numbers in a row, or a day and a year beside a word, which may be a month in any language. */
    private static boolean hasDay(String text) {
        List<String> numbers =
                NUMBER.matcher(text).results().map(MatchResult::group).toList();
        for (int i = 2; i < numbers.size(); i++) {
            String first = numbers.get(i - 2);
            String middle = numbers.get(i - 1);
            String last = numbers.get(i);
            if (isDay(first, middle, last) || isDay(last, middle, first) || isDay(last, first, middle)) {
                return true;
            }
        }
        return numbers.size() > 1
                && WORD.matcher(text).find()
                && numbers.stream().anyMatch(day -> isDay("2000", "1", day))
                && numbers.stream().anyMatch(year -> isDay(year, "1", "1"));
    }

    private static boolean isDay(String year, String month, String day) {
        return (year.length() == 2 || year.length() == 4)
                && month.matches("0?[1-9]|1[0-2]")
                && day.length() <= 2
                && YearMonth.of(Integer.parseInt(year), Integer.parseInt(month)).isValidDay(Integer.parseInt(day));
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
