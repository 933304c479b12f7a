package reckon.parquet;

import static reckon.parquet.ByteCursor.intAt;
import static reckon.parquet.ByteCursor.longAt;
import static reckon.parquet.ByteCursor.putLong;

/**
 * The loops of {@link Snappy} for sorted numbers of eight bytes, which copy from the value just before. To read what two
 * stores have just written, a processor waits until both are in its cache. So here a literal is laid over the bytes before
 * its copy's source, and whole values are stored.
 */
final class SnappySorted {
    private static final int SAMPLED_TAGS = 48;
    /** The copy's tag then lies in the same eight bytes. */
    private static final int LONGEST_LITERAL = 4;
    /** A step writes so many, which covers the longest copy. */
    private static final int STEP_BYTES = 9 * Long.BYTES;

    /** By tag: the bytes of a short literal with its tag. Otherwise 0. */
    private static final byte[] LITERAL_BYTES = new byte[256];
    /** By those bytes: the bits of a value that the literal gives. */
    private static final long[] OWN_BITS = {0, 0, 0xff, 0xffff, 0xffffff, 0xffffffffL, 0, 0};
    /** By tag: a copy's mask for the offset that follows, the offset's high bits, and its length. Otherwise 0. */
    private static final int[] COPIES = new int[256];

    static {
        for (int tag = 0; tag < 256; tag++) {
            LITERAL_BYTES[tag] = (byte) ((tag & 3) == 0 && tag >> 2 < LONGEST_LITERAL ? (tag >> 2) + 2 : 0);
            COPIES[tag] = switch (tag & 3) {
                case 1 -> (0xff << 16) | ((tag >> 5) << 8) | (((tag >> 2) & 7) + 4);
                case 2 -> (0xffff << 16) | ((tag >> 2) + 1);
                default -> 0;
            };
        }
    }

    private final byte[] input;
    private final byte[] output;
    private final int outputStart;
    private final int writeLimit;
    /** Whether most values are single, and differ from the one before in the same low bytes. */
    private boolean rises;

    int read;
    int written;

    SnappySorted(byte[] input, byte[] output, int outputStart, int outputEnd) {
        this.input = input;
        this.output = output;
        this.outputStart = outputStart;
        writeLimit = outputEnd - STEP_BYTES;
    }

    private static int distanceOf(int tag, int copy) {
        return ((tag >>> 8) & (copy >>> 16)) | (copy & 0x700);
    }

    /** Judges by the next few tags. */
    boolean suits(int from, int readLimit) {
        int close = 0;
        int single = 0;
        for (int tags = 0, at = from; tags < SAMPLED_TAGS && at < readLimit; tags++) {
            int tag = intAt(input, at);
            int copy = COPIES[tag & 0xff];
            if (distanceOf(tag, copy) == Long.BYTES) {
                close++;
                single += (copy & 0xff) < Long.BYTES ? 1 : 0;
            }
            at += (tag & 3) == 0 ? ((tag & 0xff) >> 2) + 2 : (tag & 3) + 1;
        }
        rises = single > SAMPLED_TAGS * 2 / 5;
        return close > SAMPLED_TAGS / 6;
    }

    /** Moves {@link #read} and {@link #written} on, up to the limit or a tag that it does not know. */
    void decode(int readLimit) {
        while (anySteps(readLimit, rises ? Long.BYTES : -1)) {
            equalSteps(readLimit);
        }
    }

    /** Returns true if it has stopped before a step of this length and distance. */
    private boolean anySteps(int readLimit, int stop) {
        byte[] out = output;
        int at = read;
        int write = written;
        boolean stopped = false;
        while (at < readLimit && write < writeLimit) {
            long word = longAt(input, at);
            int skip = LITERAL_BYTES[(int) word & 0xff] & 7;
            int tag = (int) (word >>> (8 * skip));
            int copy = COPIES[tag & 0xff];
            int distance = distanceOf(tag, copy);
            long own = OWN_BITS[skip];
            int length = (Long.bitCount(own) >> 3) + (copy & 0xff);
            // A step is one value at most, or repeats one.
            if (distance < Long.BYTES || Math.min(length, distance) > Long.BYTES || write - distance < outputStart) {
                break;
            }
            if (((length ^ stop) | (distance ^ stop)) == 0) {
                stopped = true;
                break;
            }
            at += skip + (tag & 3) + 1;
            long value = (longAt(out, write - distance) & ~own) | ((word >>> 8) & own);
            for (int offset = 0; offset < STEP_BYTES; offset += Long.BYTES) {
                putLong(out, write + offset, value);
            }
            write += length;
        }
        read = at;
        written = write;
        return stopped;
    }

    /** While the tags stay the same, so do the high bytes, and no place need be waited for. */
    private void equalSteps(int readLimit) {
        long first = longAt(input, read);
        int skip = LITERAL_BYTES[(int) first & 0xff];
        int step = skip + (input[read + skip] & 3) + 1;
        long own = OWN_BITS[skip];
        long tags = (-1L >>> (-8 * step)) & ~(own << 8);
        long shared = longAt(output, written - Long.BYTES) & ~own;
        int at = read;
        int write = written;
        long word = first;
        do {
            putLong(output, write, shared | ((word >>> 8) & own));
            write += Long.BYTES;
            at += step;
            word = longAt(input, at);
        } while (((word ^ first) & tags) == 0 && at < readLimit && write < writeLimit);
        read = at;
        written = write;
    }
}
