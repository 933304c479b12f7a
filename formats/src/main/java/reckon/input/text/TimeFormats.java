package reckon.input.text;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import reckon.plan.ReckonException;

/** The spellings of dates and times, as patterns whose groups are named for strptime's letters. */
final class TimeFormats {
    private static final String OFFSET = "[-+]\\d\\d?(?::?\\d\\d){0,2}";
    private static final String ZONE = "Z|(?:UTC|GMT)(?:" + OFFSET + ")?|\\p{Alpha}+/[-+\\w/]+";
    private static final String CLOCK = "(?<H>\\d\\d?):(?<M>\\d\\d)(?::(?<S>\\d\\d)(?:[.,](?<f>\\d{1,9})0*)?)?"
            + "(?: ?(?<p>[AP]M)(?!\\p{Alpha}+/))?(?: ?(?<z>" + OFFSET + "|" + ZONE + "))?";

    static final Pattern TIME = Pattern.compile(CLOCK, Pattern.CASE_INSENSITIVE);

    private static final Pattern YEAR_FIRST = withTime("(?<Y>\\d{4})(?<s>[-/])(?<m>\\d\\d?)\\k<s>(?<d>\\d\\d?)");
    private static final Pattern DOTTED = withTime("(?<d>\\d\\d?)\\.(?<m>\\d\\d?)\\.(?<Y>\\d{4})");
    private static final Pattern DAY_FIRST = withTime("(?<d>\\d\\d?)(?<s>[-/])(?<m>\\d\\d?)\\k<s>(?<Y>\\d{4})");
    private static final Pattern MONTH_FIRST = withTime("(?<m>\\d\\d?)(?<s>[-/])(?<d>\\d\\d?)\\k<s>(?<Y>\\d{4})");

    /** These read an ISO value as ISO does, or not at all, so that such a value needs no look at the format. */
    private static final Pattern AGREES_WITH_ISO =
            Pattern.compile("|%Y-%-?m-%-?d([ T]%-?H:%-?M(:%-?S.*)?)?|(%-?[dmybB]|%Y[/.]?%-?m).*");

    private static final Pattern MONTH_DAY_YEAR = Pattern.compile("%-?m[^%]*%-?d[^%]*%[Yy]");
    private static final Pattern DAY_MONTH_YEAR = Pattern.compile("%-?d[^%]*%-?m[^%]*%[Yy]");
    private static final Pattern YEAR_DAY_MONTH = Pattern.compile("%Y[^%]*%-?d[^%]*%-?m");

    private static final Pattern SPELLED_ZONE =
            Pattern.compile("((?:UTC|GMT)(?:" + OFFSET + ")?|(?<=%.|\\P{L})Z\\b)|[-+]\\d\\d(:?\\d\\d)?$");
    private static final Pattern TOKEN = Pattern.compile("%-?(.)|\\s+|.");
    private static final Pattern ADJOINING_NUMBERS = Pattern.compile("%[YymdHIMS]%[YymdHIMS]");

    private TimeFormats() {}

    private static Pattern withTime(String date) {
        return Pattern.compile(date + "(?:(?: +|T)" + CLOCK + ")?", Pattern.CASE_INSENSITIVE);
    }

    /** A zone that a format spells out is the zone of its values. */
    static String readingZone(String format) {
        return format.matches(".*%[zZ].*")
                ? format
                : SPELLED_ZONE.matcher(format).replaceFirst(zone -> zone.group(1) == null ? "%z" : "%Z");
    }

    /** @param format the type's own. Without one, no usual spelling is taken that the other format reads the other way round. */
    static boolean readsIso(String format, Spelling spelling) {
        return format.isEmpty()
                ? !isDeclared(YEAR_DAY_MONTH, spelling)
                : AGREES_WITH_ISO.matcher(format).matches();
    }

    private static boolean isDeclared(Pattern order, Spelling spelling) {
        return order.matcher(spelling.dateFormat()).find()
                || order.matcher(spelling.timestampFormat()).find();
    }

    /** Those that a date may have, with or without a time. The given format comes first. */
    static List<Pattern> ofDates(String format, Spelling spelling) {
        List<Pattern> patterns = new ArrayList<>(format.isEmpty() ? List.of() : List.of(of(format)));
        if (readsIso(format, spelling)) {
            patterns.add(YEAR_FIRST);
        }
        if (format.isEmpty()) {
            if (!isDeclared(MONTH_DAY_YEAR, spelling)) {
                patterns.add(DOTTED);
            }
            if (spelling.order() == DayOrder.DAY_FIRST && !isDeclared(MONTH_DAY_YEAR, spelling)) {
                patterns.add(DAY_FIRST);
            }
            if (spelling.order() == DayOrder.MONTH_FIRST && !isDeclared(DAY_MONTH_YEAR, spelling)) {
                patterns.add(MONTH_FIRST);
            }
        }
        return patterns;
    }

    private static Pattern of(String format) {
        String plain = format.replace("%c", "%x %X").replace("%x", "%Y-%m-%d").replaceAll("%[XT]", "%H:%M:%S");
        // Without a mark between them, 2027111 could be in January or November.
        String digits = ADJOINING_NUMBERS.matcher(plain).find() ? "\\d\\d" : "\\d\\d?";
        String regex = TOKEN.matcher(plain).replaceAll(token -> Matcher.quoteReplacement(regex(token, digits, format)));
        try {
            return Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
        } catch (PatternSyntaxException e) {
            throw new ReckonException(USAGE, "The format " + format + " has a part twice.", e);
        }
    }

    private static String regex(MatchResult token, String digits, String format) {
        String letter = token.group(1);
        return switch (letter) {
            case null -> token.group().isBlank() ? "\\s+" : Pattern.quote(token.group());
            case "Y" -> "(?<Y>\\d{4})";
            case "y" -> "(?<y>\\d\\d)";
            case "m", "d", "H", "M", "S" -> "(?<" + letter + ">" + digits + ")";
            case "I" -> "(?<H>" + digits + ")";
            case "j" -> "(?<j>\\d{1,3})";
            case "f", "g", "n" -> "(?<f>\\d{1,9})";
            case "p" -> "(?<p>[AP]M)";
            case "b", "B", "h" -> "(?<b>\\p{Alpha}{3,9})";
            case "a", "A" -> "(?<a>\\p{Alpha}{3,9})";
            case "z" -> "(?<o>Z|" + OFFSET + ")";
            case "Z" -> "(?<z>" + ZONE + ")";
            case "%" -> "%";
            default ->
                throw new ReckonException(
                        USAGE,
                        token.group() + " in the format " + format
                                + " is not supported. Read the column as VARCHAR, and call strptime.");
        };
    }
}
