package reckon.planner.rewrite;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the formats of {@code printf} and {@code format}. */
final class Formats {
    private static final Pattern PRINTF =
            Pattern.compile("%%|%(?:(?<index>\\d{1,4})\\$)?(?<form>[^a-zA-Z]*[hl]*[a-zA-Z])");
    private static final Pattern FORMAT = Pattern.compile("\\{\\{|\\{(?<index>\\d{1,4})?:?(?<form>(\\{}|[^}])*)}");

    /** In decimal digits, uncut, and with no padding that could be read as a part of the number. */
    private static final Pattern PRINTF_WHOLE = Pattern.compile("(-[1-9])?\\d*\\*?(s|(\\.\\d+)?[hl]*[diu])");

    private static final Pattern FORMAT_WHOLE = Pattern.compile("([^1-9]?>0?|\\D?[<^]|0)?([1-9]\\d*|\\{\\})?[ds]?");

    private Formats() {}

    /** For a format that is a column: the pattern of those that have the arguments up to this one whole and in turn. */
    static String wholeUpTo(String function, int position) {
        String field = function.equals("printf")
                ? "([^%]|%%)*%" + PRINTF_WHOLE
                : "([^{]|\\{\\{)*\\{(:" + FORMAT_WHOLE + ")?\\}";
        return "^(" + field + "){" + position + "}";
    }

    /** The positions, from 1, of the arguments that stand whole in the result. */
    static Set<Integer> wholeArguments(String function, String format) {
        boolean isPrintf = function.equals("printf");
        Set<Integer> whole = new HashSet<>();
        int next = 1;
        for (Matcher field = (isPrintf ? PRINTF : FORMAT).matcher(format); field.find(); ) {
            String form = field.group("form");
            if (form == null) {
                continue;
            }
            String index = field.group("index");
            next += (int) form.chars().filter(c -> isPrintf && c == '*').count();
            int position = index == null ? next++ : Integer.parseInt(index) + (isPrintf ? 0 : 1);
            next += !isPrintf && form.contains("{}") ? 1 : 0;
            if ((isPrintf ? PRINTF_WHOLE : FORMAT_WHOLE).matcher(form).matches()) {
                whole.add(position);
            }
        }
        return whole;
    }
}
