package reckon.columns;

import java.util.Arrays;

/** The bytes of the page that is being written. */
final class PageOutput extends ByteOutput {
    private static final int PROBED_VALUES = 24;
    /** Runs of this length cost less than a bit a value, and little time. */
    private static final int LEAST_MEAN_RUN = 24;

    private static final int LEAST_RISING = 4096;

    /** Differences must be so many bits narrower than the numbers, since none of those can then be read alone. */
    private static final int LEAST_SAVED_BITS = 6;

    private final byte[] letterCodes = new byte[256];
    private final byte[] alphabet = new byte[Pages.MAX_ALPHABET];
    private int letters;
    private long[] runValues = {};
    private long[] runLengths = {};

    PageOutput(byte[] room) {
        super(room);
    }

    /** Removes what was written from there on. */
    byte[] takeFrom(int start) {
        byte[] taken = Arrays.copyOfRange(bytes, start, size);
        size = start;
        return taken;
    }

    /** Most text shows within a few dozen bytes that its alphabet is too large. The last page's is tried first. */
    void writeText(byte[] data, int from, int length) {
        if (length >= 4 * Pages.MAX_ALPHABET
                && (writeHexadecimal(data, from, length)
                        || writeLetters(data, from, length)
                        || (findAlphabet(data, from, from + length) && writeLetters(data, from, length)))) {
            return;
        }
        unsigned(0);
        append(data, from, length);
    }

    /** Writes nothing and returns false for any other text. */
    private boolean writeHexadecimal(byte[] data, int from, int length) {
        int start = size;
        int even = length & -2;
        for (Hexadecimal digits : Hexadecimal.BOTH) {
            unsigned(Pages.MAX_ALPHABET);
            fixed(digits.firstEight(), Long.BYTES).fixed(digits.lastEight(), Long.BYTES);
            reserve(length / 2 + Long.BYTES);
            // The last eight may overlap those before.
            int last = even - Long.BYTES;
            if (digits.pack(data, from, even & -Long.BYTES, bytes, size)
                    && digits.pack(data, from + last, Long.BYTES, bytes, size + last / 2)) {
                size += even / 2;
                append(data, from + even, length - even);
                return true;
            }
            size = start;
        }
        return false;
    }

    /** Writes nothing and returns false unless the alphabet has all of the letters. */
    private boolean writeLetters(byte[] data, int from, int length) {
        if (letters == 0) {
            return false;
        }
        int start = size;
        unsigned(letters);
        append(alphabet, 0, letters);
        reserve(length / 2 + 1);
        if (!packLetters(data, from, length / 2)) {
            size = start;
            return false;
        }
        append(data, from + length - length % 2, length % 2);
        return true;
    }

    private boolean findAlphabet(byte[] data, int from, int to) {
        Arrays.fill(letterCodes, (byte) -1);
        letters = 0;
        for (int at = nextNewLetter(data, from, to); at < to; at = nextNewLetter(data, at, to)) {
            if (letters == Pages.MAX_ALPHABET) {
                letters = 0;
                return false;
            }
            alphabet[letters] = data[at];
            letterCodes[data[at] & 0xFF] = (byte) letters++;
        }
        return true;
    }

    private int nextNewLetter(byte[] data, int from, int to) {
        int at = from;
        while (at < to && letterCodes[data[at] & 0xFF] >= 0) {
            at++;
        }
        return at;
    }

    private boolean packLetters(byte[] data, int from, int pairs) {
        byte[] target = bytes;
        byte[] codes = letterCodes;
        int start = size;
        int unknown = 0;
        for (int i = 0; i < pairs; i++) {
            int both = codes[data[from + 2 * i] & 0xFF] << 4 | codes[data[from + 2 * i + 1] & 0xFF];
            unknown |= both;
            target[start + i] = (byte) both;
        }
        size += pairs;
        return unknown >= 0;
    }

    void writeFlags(boolean[] flags, int from, int count) {
        reserve(count / 8 + 1);
        for (int start = 0; start < count; start += 8) {
            int bits = 0;
            for (int bit = Math.min(8, count - start) - 1; bit >= 0; bit--) {
                bits = bits << 1 | (flags[from + start + bit] ? 1 : 0);
            }
            bytes[size++] = (byte) bits;
        }
    }

    void writeNumbers(long[] values, int from, int count) {
        int runs = count < PROBED_VALUES ? 0 : findRuns(values, from, count);
        if (runs == 0 && count >= LEAST_RISING && rise(values, from, count)) {
            writeDifferences(values, from, count);
        } else if (runs == 0) {
            writePacked(values, from, count);
        } else if (runs == 1) {
            writePacked(runValues, 0, 1);
        } else {
            unsigned(Pages.RUNS);
            unsigned(runs);
            writePacked(runValues, 0, runs);
            writePacked(runLengths, 0, runs);
        }
    }

    /** In small steps. Any other numbers show that within their first few. */
    private static boolean rise(long[] values, int from, int count) {
        long longestStep = (values[from + count - 1] - values[from]) >> LEAST_SAVED_BITS;
        for (int i = from + 1; i < from + count; i++) {
            long step = values[i] - values[i - 1];
            if (step < 0 || step > longestStep) {
                return false;
            }
        }
        return true;
    }

    private void writeDifferences(long[] values, int from, int count) {
        unsigned(Pages.DIFFERENCES);
        signed(values[from]);
        try (Scratch scratch = Scratch.open()) {
            long[] steps = scratch.longs(count - 1);
            for (int i = 0; i < count - 1; i++) {
                steps[i] = values[from + i + 1] - values[from + i];
            }
            writePacked(steps, 0, count - 1);
        }
    }

    /** Returns 0 unless they are few. Most columns show that within their first values. */
    private int findRuns(long[] values, int from, int count) {
        int most = count / LEAST_MEAN_RUN;
        if (changes(values, from, PROBED_VALUES) > PROBED_VALUES / 4 || changes(values, from, count) >= most) {
            return 0;
        }
        if (runValues.length < most) {
            runValues = new long[2 * most];
            runLengths = new long[2 * most];
        }
        int runs = 0;
        for (int at = from, end = from + count; at < end; runs++) {

            runValues[runs] = values[at];
            int repeats = Arrays.mismatch(values, at, end - 1, values, at + 1, end);
            runLengths[runs] = repeats < 0 ? end - at : repeats + 1;
            at += (int) runLengths[runs];
        }
        return runs;
    }

    private static long changes(long[] values, int from, int count) {
        long changes = 0;
        for (int i = from + 1; i < from + count; i++) {
            long difference = values[i] ^ values[i - 1];
            changes += (difference | -difference) >>> 63;
        }
        return changes;
    }

    private void writePacked(long[] values, int from, int count) {
        Extent extent = Extent.of(values, from, count);
        long lowest = extent.lowest();
        Divisor divisor = extent.divisor();
        int bits = extent.bits() > Pages.MAX_PACKED_BITS ? Long.SIZE : extent.bits();
        unsigned(bits);
        signed(lowest);
        if (bits > 0) {
            unsigned(divisor.value());
            if (count < Lanes.LEAST_COUNT) {
                pack(values, from, count, lowest, divisor, bits);
            } else {
                reserve(Lanes.sizeInBytes(count, bits));
                Lanes.pack(values, from, count, lowest, divisor, bits, bytes, size);
                size += (int) Lanes.sizeInBytes(count, bits);
            }
        }
    }
}
