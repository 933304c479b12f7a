package reckon.parquet;

import static reckon.parquet.ByteCursor.longAt;
import static reckon.parquet.ByteCursor.putLong;

/**
 * The loops of {@link Snappy} that need no vectors. A step is a short literal, if there is one, and a short copy. On a core
 * that two machines share, the time follows the count of instructions. So all that depends on a tag is looked up in one
 * table, the steps are counted beforehand, and the loops have few enough variables for the registers. Each returns where it
 * stopped: in the input as the high half, and in the output as the low one.
 */
final class SnappySteps {
    /** A step reads or writes up to so many bytes. */
    static final int STEP_BYTES = 32;

    /** No tag of a literal of up to four bytes has any of these bits. */
    static final int NOT_IN_SHORTEST = 0xf3;

    private static final int MOVE_BYTES = 16;

    /** Where each part of the table starts. A tag that is not of the part's kind, or is long, has 0. */
    private static final int LITERAL_LENGTH = 0;

    private static final int LITERAL_BYTES = 256;
    private static final int OFFSET_MASK = 2 * 256;
    private static final int OFFSET_HIGH = 3 * 256;
    /** But here it has more than any distance. */
    private static final int COPY_LENGTH = 4 * 256;

    private static final int[] BY_TAG = new int[5 * 256];

    static {
        for (int tag = 0; tag < 256; tag++) {
            int kind = tag & 3;
            int length = kind == 1 ? ((tag >> 2) & 7) + 4 : (tag >> 2) + 1;
            BY_TAG[COPY_LENGTH + tag] = Integer.MAX_VALUE;
            if (kind == 0 && length <= MOVE_BYTES) {
                BY_TAG[LITERAL_LENGTH + tag] = length;
                BY_TAG[LITERAL_BYTES + tag] = length + 1;
            } else if (kind != 0 && kind != 3 && length <= MOVE_BYTES) {
                BY_TAG[COPY_LENGTH + tag] = length;
                BY_TAG[OFFSET_MASK + tag] = kind == 1 ? 0xff : 0xffff;
                BY_TAG[OFFSET_HIGH + tag] = kind == 1 ? (tag >> 5) << 8 : 0;
            }
        }
    }

    private SnappySteps() {}

    static int literalOf(int tag) {
        return BY_TAG[LITERAL_LENGTH + (tag & 0xff)];
    }

    static int bytesOfLiteral(int tag) {
        return BY_TAG[LITERAL_BYTES + (tag & 0xff)];
    }

    /** @param copy its tag, and the bytes after it */
    static int distanceOf(int copy) {
        return ((copy >>> 8) & offsetMaskOf(copy)) | BY_TAG[OFFSET_HIGH + (copy & 0xff)];
    }

    private static int offsetMaskOf(int copy) {
        return BY_TAG[OFFSET_MASK + (copy & 0xff)];
    }

    static int lengthOf(int copy) {
        return BY_TAG[COPY_LENGTH + (copy & 0xff)];
    }

    /** In text a copy often follows a copy, unpredictably, so a missing literal is taken as one of no bytes. */
    static long text(byte[] in, int from, byte[] out, int written, int outputStart, int steps) {
        int read = from;
        int write = written;
        for (int step = steps; step > 0; step--) {
            int first = in[read];
            putLong(out, write, longAt(in, read + 1));
            putLong(out, write + 8, longAt(in, read + 9));
            write += literalOf(first);
            read += bytesOfLiteral(first);
            int word = (int) longAt(in, read);
            int distance = distanceOf(word);
            int length = lengthOf(word);
            int source = write - distance;
            if (distance < length || source < outputStart) {
                break;
            }
            putLong(out, write, longAt(out, source));
            putLong(out, write + 8, longAt(out, source + 8));
            write += length;
            read += (word & 3) + 1;
        }
        return ((long) read << 32) | write;
    }

    /** Among numbers the copy nearly always lies in the literal's eight bytes, which saves waiting for a load. */
    static long numbers(byte[] in, int from, byte[] out, int written, int outputStart, int steps) {
        int read = from;
        int write = written;
        for (int step = steps; step > 0; step--) {
            long first = longAt(in, read);
            int word;
            if ((first & NOT_IN_SHORTEST) == 0) {
                putLong(out, write, first >>> 8);
                int size = ((int) first & 0xff) >> 2;
                word = (int) (first >>> 16 >>> (2 * (int) first));
                write += size + 1;
                read += size + 2;
            } else {
                putLong(out, write, longAt(in, read + 1));
                putLong(out, write + 8, longAt(in, read + 9));
                write += literalOf((int) first);
                read += bytesOfLiteral((int) first);
                word = (int) longAt(in, read);
            }
            int distance = distanceOf(word);
            int length = lengthOf(word);
            int source = write - distance;
            if (distance < length || source < outputStart) {
                break;
            }
            putLong(out, write, longAt(out, source));
            if (length > 8) {
                putLong(out, write + 8, longAt(out, source + 8));
            }
            write += length;
            read += (word & 3) + 1;
        }
        return ((long) read << 32) | write;
    }
}
