package reckon.input.text;

import java.time.YearMonth;
import java.util.Iterator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Whether {@code 01/02/2027} is in February or in January. */
public enum DayOrder {
    UNKNOWN,
    DAY_FIRST,
    MONTH_FIRST,
    /** Some dates show one order and some the other, so none can be trusted. */
    BOTH;

    private static final Pattern YEAR_LAST = Pattern.compile(" *(\\d\\d?)([-/.])(\\d\\d?)\\2(\\d{4})([ T].*)?");

    /** What the valid dates with a day above 12 show. */
    public static DayOrder shownBy(Iterator<String> texts) {
        DayOrder order = UNKNOWN;
        Matcher date = YEAR_LAST.matcher("");
        while (texts.hasNext()) {
            date.reset(texts.next());
            if (date.matches() && !hasDots(date)) {
                order = order.and(shownBy(date));
            }
        }
        return order;
    }

    private DayOrder and(DayOrder other) {
        return this == UNKNOWN ? other : other == UNKNOWN || other == this ? this : BOTH;
    }

    private static boolean hasDots(Matcher date) {
        return date.group(2).equals(".");
    }

    private static DayOrder shownBy(Matcher date) {
        int first = Integer.parseInt(date.group(1));
        int second = Integer.parseInt(date.group(3));
        int month = Math.min(first, second);
        int day = Math.max(first, second);
        if (month < 1
                || month > 12
                || day <= 12
                || !YearMonth.of(Integer.parseInt(date.group(4)), month).isValidDay(day)) {
            return UNKNOWN;
        }
        return day == first ? DAY_FIRST : MONTH_FIRST;
    }
}
