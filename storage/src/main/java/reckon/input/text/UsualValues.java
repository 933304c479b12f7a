package reckon.input.text;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** Reads numbers and times in their usual spelling. Any other spelling, right or wrong, takes the slow way. */
public final class UsualValues {
    /** Never the result for a text that is read here. As a DOUBLE it is -0.0, which takes the slow way. */
    public static final long UNUSUAL = Long.MIN_VALUE;

    private static final int MAX_DIGITS = 18;
    private static final int DATE_LENGTH = "2027-01-04".length();
    private static final int TIMESTAMP_LENGTH = "2027-01-04 10:00:00".length();
    private static final long[] POWERS_OF_TEN = new long[MAX_DIGITS + 1];

    static {
        for (int power = 0; power <= MAX_DIGITS; power++) {
            POWERS_OF_TEN[power] = Math.powExact(10L, power);
        }
    }

    private UsualValues() {}

    /** An unscaled number of at most {@code width} digits, with no leading zero and no more decimals than it keeps. */
    static long exact(byte[] text, int start, int end, int width, int scale, byte point) {
        boolean negative = start < end && text[start] == '-';
        int first = negative ? start + 1 : start;
        int wholeEnd = indexOf(text, first, end, point);
        int decimals = Math.max(0, end - wholeEnd - 1);
        boolean zero = first < end && text[first] == '0';
        if (wholeEnd == first || (zero ? wholeEnd > first + 1 : wholeEnd - first > width - scale) || decimals > scale) {
            return UNUSUAL;
        }
        long whole = digits(text, first, wholeEnd);
        long fraction = digits(text, wholeEnd + 1, end);
        long value = whole * POWERS_OF_TEN[scale] + fraction * POWERS_OF_TEN[scale - decimals];
        return (whole | fraction) < 0 ? UNUSUAL : negative ? -value : value;
    }

    /** Up to 15 digits, both they and the power of ten are exact as doubles, so their quotient is rounded once. */
    static long floating(byte[] text, int start, int end, byte point) {
        int decimals = Math.max(0, end - indexOf(text, start, end, point) - 1);
        long unscaled = decimals > 15 ? UNUSUAL : exact(text, start, end, 15, decimals, point);
        if (unscaled == UNUSUAL || (unscaled == 0 && text[start] == '-')) {
            return UNUSUAL;
        }
        return Double.doubleToRawLongBits((double) unscaled / (double) POWERS_OF_TEN[decimals]);
    }

    static long date(byte[] text, int start, int end) {
        if (end - start != DATE_LENGTH || text[start + 4] != '-' || text[start + 7] != '-') {
            return UNUSUAL;
        }
        int year = (int) digits(text, start, start + 4);
        int month = (int) digits(text, start + 5, start + 7);
        int day = (int) digits(text, start + 8, end);
        boolean valid = year >= 1
                && month >= 1
                && month <= 12
                && day >= 1
                && day <= Month.of(month).length(Year.isLeap(year));
        return valid ? LocalDate.of(year, month, day).toEpochDay() : UNUSUAL;
    }

    static long timestamp(byte[] text, int start, int end) {
        int decimals = end - start - TIMESTAMP_LENGTH - 1;
        if (decimals < -1 || decimals == 0 || decimals > 6 || (decimals > 0 && text[start + TIMESTAMP_LENGTH] != '.')) {
            return UNUSUAL;
        }
        int time = start + DATE_LENGTH + 1;
        long day = date(text, start, time - 1);
        long hour = digits(text, time, time + 2);
        long minute = digits(text, time + 3, time + 5);
        long second = digits(text, time + 6, time + 8);
        long fraction = digits(text, time + 9, end);
        boolean shaped =
                (text[time - 1] == ' ' || text[time - 1] == 'T') && text[time + 2] == ':' && text[time + 5] == ':';
        if (!shaped
                || day == UNUSUAL
                || (hour | minute | second | fraction) < 0
                || hour > 23
                || Math.max(minute, second) > 59) {
            return UNUSUAL;
        }
        return (((day * 24 + hour) * 60 + minute) * 60 + second) * 1_000_000 + fraction * POWERS_OF_TEN[6 - decimals];
    }

    private static int indexOf(byte[] text, int start, int end, byte wanted) {
        int at = start;
        while (at < end && text[at] != wanted) {
            at++;
        }
        return at;
    }

    /** Their value, or -1 if one is no digit. */
    private static long digits(byte[] text, int start, int end) {
        long value = 0;
        int signs = 0;
        for (int at = start; at < end; at++) {
            int digit = text[at] - '0';
            signs |= digit | (9 - digit);
            value = value * 10 + digit;
        }
        return signs < 0 ? -1 : value;
    }
}
