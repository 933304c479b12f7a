package reckon.input.text;

import java.util.Iterator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Whether {@code 01/02/2027} is in February or in January. */
public enum DayOrder {
    UNKNOWN,
    DAY_FIRST,
    MONTH_FIRST;

    private static final Pattern YEAR_LAST = Pattern.compile(" *(\\d\\d?)[-/](\\d\\d?)[-/]\\d{4}");

    /** The order that the first number above 12 shows. It stops at a text that is no such date. */
    public static DayOrder shownBy(Iterator<String> texts) {
        while (texts.hasNext()) {
            Matcher date = YEAR_LAST.matcher(texts.next());
            if (!date.lookingAt()) {
                break;
            }
            if (Integer.parseInt(date.group(1)) > 12) {
                return DAY_FIRST;
            }
            if (Integer.parseInt(date.group(2)) > 12) {
                return MONTH_FIRST;
            }
        }
        return UNKNOWN;
    }
}
