package reckon.input.text;

import java.time.Month;
import java.time.Year;
import java.util.HexFormat;
import reckon.columns.Memory;
import reckon.columns.Vector;

/** Reads numbers and times in their usual spelling, eight bytes at a time. Any other, right or wrong, takes the slow way. */
public final class UsualValues {
    /** Never the result for a text that is read here. As a DOUBLE it is -0.0, which takes the slow way. */
    public static final long UNUSUAL = Long.MIN_VALUE;

    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;
    /** The places of the separators in 10:00:00. */
    private static final long SEPARATORS = 1L << 16 | 1L << 40;

    private static final int DAYS_FROM_MARCH_OF_YEAR_0 = 719_468;
    private static final int MAX_DIGITS = 18;
    private static final int DATE_LENGTH = "2027-01-04".length();
    private static final int TIMESTAMP_LENGTH = "2027-01-04 10:00:00".length();
    private static final long[] POWERS_OF_TEN = new long[MAX_DIGITS + 1];

    private static final int UUID_LENGTH = 36;
    private static final double ALMOST_HALF = 0.4999;
    private static final byte[] HEX_DIGITS = new byte[1 << Byte.SIZE];

    static {
        for (int letter = 0; letter < HEX_DIGITS.length; letter++) {
            HEX_DIGITS[letter] = (byte) (HexFormat.isHexDigit(letter) ? HexFormat.fromHexDigit(letter) : -1);
        }
        for (int power = 0; power <= MAX_DIGITS; power++) {
            POWERS_OF_TEN[power] = Math.powExact(10L, power);
        }
    }

    private UsualValues() {}

    /** An unscaled number of at most {@code width} digits, with no leading zero and no more decimals than it keeps. */
    static long exact(byte[] text, int start, int end, int width, int scale, byte point) {
        long value = end - start <= Long.BYTES ? inOneWord(text, start, end - start, width, scale, point) : -1;
        return value >= 0 ? value : anyExact(text, start, end, width, scale, point);
    }

    /** The value if it has no sign and all of its decimals, or else -1. */
    private static long inOneWord(byte[] text, int start, int length, int width, int scale, byte point) {
        int whole = scale == 0 ? length : length - scale - 1;
        if (whole <= 0 || whole > width - scale || (text[start] == '0' && whole > 1)) {
            return -1;
        }
        long digits = (wordAt(text, start) ^ (ONES * '0')) << (-Byte.SIZE * length);
        if (scale == 0) {
            return valueOf(digits);
        }
        int pointBit = Long.SIZE - Byte.SIZE * (scale + 1);
        long before = digits & ((1L << pointBit) - 1);
        long after = digits & (-1L << Byte.SIZE << pointBit);
        return text[start + whole] == point ? valueOf(before << Byte.SIZE | after) : -1;
    }

    private static long anyExact(byte[] text, int start, int end, int width, int scale, byte point) {
        boolean negative = start < end && text[start] == '-';
        int first = negative ? start + 1 : start;
        int usualEnd = scale == 0 ? end : end - scale - 1;
        boolean isFull = scale == 0 || (usualEnd > first && text[usualEnd] == point);
        int wholeEnd = isFull ? usualEnd : indexOf(text, first, end, point);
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

    /** A BIGINT of 19 digits, as random ids and counts of nanoseconds are. One that is too large overflows into the sign. */
    static long longest(byte[] text, int start, int end) {
        int first = end - MAX_DIGITS - 1;
        boolean negative = first == start + 1 && text[start] == '-';
        long value = (first == start || negative) && text[first] != '0' ? digits(text, first, end) : -1;
        return value < 0 ? UNUSUAL : negative ? -value : value;
    }

    /** Up to 15 digits, both they and the power of ten are exact as doubles, so their quotient is rounded once. */
    static long floating(byte[] text, int start, int end, byte point) {
        int decimals = Math.max(0, end - indexOf(text, start, end, point) - 1);
        long unscaled = decimals > MAX_DIGITS ? UNUSUAL : exact(text, start, end, MAX_DIGITS, decimals, point);
        if (unscaled == UNUSUAL || (unscaled == 0 && text[start] == '-')) {
            return UNUSUAL;
        }
        double power = (double) POWERS_OF_TEN[decimals];
        return Math.abs(unscaled) < POWERS_OF_TEN[15]
                ? Double.doubleToRawLongBits((double) unscaled / power)
                : longFloating(unscaled, power);
    }

    /**
     * A first quotient is corrected by what it leaves of the digits. What is left then shows whether it is the nearest
     * double, and whether that has these digits. Near a tie of either, the slow way decides.
     */
    private static long longFloating(long unscaled, double power) {
        double high = (double) unscaled;
        double low = (double) (unscaled - (long) high);
        double first = high / power;
        double value = first + (Math.fma(-first, power, high) + low) / power;
        double left = Math.abs(Math.fma(-value, power, high) + low);
        double gap = Math.ulp(Math.nextDown(Math.abs(value))) * power;
        return left < ALMOST_HALF * Math.min(1, gap) ? Double.doubleToRawLongBits(value) : UNUSUAL;
    }

    /** Stores a UUID of the usual 36 characters as a vector does, and returns whether it is one. */
    public static boolean uuid(byte[] text, int start, int end, Vector.Wides target, int row) {
        if (end - start != UUID_LENGTH
                || text[start + 8] != '-'
                || text[start + 13] != '-'
                || text[start + 18] != '-'
                || text[start + 23] != '-') {
            return false;
        }
        long first = hex(text, start, 8);
        long second = hex(text, start + 9, 4) << 16 | hex(text, start + 14, 4);
        long third = hex(text, start + 19, 4);
        long fourth = hex(text, start + 24, 12);
        target.high()[row] = (first << 32 | second) ^ Long.MIN_VALUE;
        target.low()[row] = third << 48 | fourth;
        return (first | second | third | fourth) >= 0;
    }

    /** Negative if one is no digit. */
    private static long hex(byte[] text, int start, int count) {
        long value = 0;
        for (int at = start; at < start + count; at++) {
            value = value << 4 | HEX_DIGITS[text[at] & 0xff];
        }
        return value;
    }

    static long date(byte[] text, int start, int end) {
        if (end - start != DATE_LENGTH) {
            return UNUSUAL;
        }
        long century = fewDigits(text, start, 2);
        long pairs = pairs(text, start + 2, '-');
        int year = (int) century * 100 + (byte) pairs;
        int month = (byte) (pairs >> 24);
        int day = (byte) (pairs >> 48);
        if ((century | pairs) < 0
                || year < 1
                || month < 1
                || month > 12
                || day < 1
                || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))) {
            return UNUSUAL;
        }
        // Counted from March, a year has its leap day last.
        int years = month < 3 ? year - 1 : year;
        int days = (153 * ((month + 9) % 12) + 2) / 5 + day - 1;
        return 365L * years + years / 4 - years / 100 + years / 400 + days - DAYS_FROM_MARCH_OF_YEAR_0;
    }

    static long timestamp(byte[] text, int start, int end) {
        int decimals = end - start - TIMESTAMP_LENGTH - 1;
        if (decimals < -1 || decimals == 0 || decimals > 6 || (decimals > 0 && text[start + TIMESTAMP_LENGTH] != '.')) {
            return UNUSUAL;
        }
        int time = start + DATE_LENGTH + 1;
        long day = date(text, start, time - 1);
        long pairs = pairs(text, time, ':');
        int hour = (byte) pairs;
        int minute = (byte) (pairs >> 24);
        int second = (byte) (pairs >> 48);
        long fraction = digits(text, time + 9, end);
        boolean shaped = (text[time - 1] == ' ' || text[time - 1] == 'T') && (pairs | fraction) >= 0;
        if (!shaped || day == UNUSUAL || hour > 23 || Math.max(minute, second) > 59) {
            return UNUSUAL;
        }
        return (((day * 24 + hour) * 60 + minute) * 60 + second) * 1_000_000 + fraction * POWERS_OF_TEN[6 - decimals];
    }

    /** The numbers of a text such as 10:00:00, in the bytes 0, 3 and 6; or -1. */
    private static long pairs(byte[] text, int start, char separator) {
        long digits = Memory.getLong(text, start) ^ (ONES * '0') ^ (SEPARATORS * ('0' ^ separator));
        return (notDigits(digits) | (digits & (SEPARATORS * 0xff))) != 0 ? -1 : digits * 10 + (digits >>> 8);
    }

    /** Where a byte first stands, or {@code end}. */
    public static int indexOf(byte[] text, int start, int end, byte wanted) {
        for (int at = start; at < end; at += Long.BYTES) {
            long word = wordAt(text, at) ^ (ONES * (wanted & 0xff));
            long zeros = (word - ONES) & ~word & HIGH_BITS;
            if (zeros != 0) {
                return Math.min(end, at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE);
            }
        }
        return end;
    }

    /** Their value, or -1 if one is no digit. */
    private static long digits(byte[] text, int start, int end) {
        if (end - start <= Long.BYTES) {
            return end <= start ? 0 : fewDigits(text, start, end - start);
        }
        long high = digits(text, start, end - Long.BYTES);
        long low = fewDigits(text, end - Long.BYTES, Long.BYTES);
        return (high | low) < 0 ? -1 : high * 100_000_000 + low;
    }

    private static long fewDigits(byte[] text, int start, int count) {
        return valueOf((wordAt(text, start) ^ (ONES * '0')) << (-Byte.SIZE * count));
    }

    /** Of eight digits, the first in the lowest byte; or -1 if one is none. */
    private static long valueOf(long digits) {
        long twos = ((digits * (1 + (10 << 8))) >>> 8) & 0x00ff00ff00ff00ffL;
        long fours = ((twos * (1 + (100 << 16))) >>> 16) & 0x0000ffff0000ffffL;
        return notDigits(digits) != 0 ? -1 : (fours * (1 + (10_000L << 32))) >>> 32;
    }

    /** A high bit, if any byte is above 9. */
    private static long notDigits(long digits) {
        return (digits | (digits + ONES * (0x7f - 9))) & HIGH_BITS;
    }

    private static long wordAt(byte[] text, int at) {
        int left = text.length - at;
        return left >= Long.BYTES ? Memory.getLong(text, at) : Memory.getPartialLong(text, at, left);
    }
}
