package reckon.parquet;

import static reckon.parquet.ByteCursor.intAt;
import static reckon.parquet.ByteCursor.longAt;
import static reckon.parquet.ByteCursor.putLong;
import static reckon.parquet.SnappyMoves.BLOCK_BYTES;
import static reckon.parquet.SnappyMoves.STRETCH_BYTES;

import org.jspecify.annotations.Nullable;

/**
 * Snappy, for pages of identifiers and timestamps. They compress into a literal and a copy of a few bytes for every
 * value, so the time goes into finding the next tag rather than into moving bytes. The loops here take a literal and a
 * copy in one step with no branch on their sizes, which the libraries do not (see journal/parquet-reader.md).
 * Where vectors are faster, they only take what {@link SnappyMoves} leaves.
 */
final class Snappy extends ByteCursor {
    /** A fast step reads and writes up to this many bytes without looking at the ends. */
    private static final int MARGIN = 40;

    /** Vectors take a page to its end only if its array has so many more bytes. */
    static final int SPARE_BYTES = STRETCH_BYTES + 4 * BLOCK_BYTES;

    private static final int SHORTEST_PAUSE = 128;
    private static final int LONGEST_PAUSE = 64 << 10;
    private static final int MAX_FAST_BYTES = 16;
    /** By tag: a short literal's length, then in the low byte its length with the tag. Otherwise 0. */
    private static final int[] LITERALS = new int[256];
    /** By tag: a short copy's mask for the offset that follows, the offset's high bits, and its length. Otherwise 0. */
    private static final int[] COPIES = new int[256];

    static {
        for (int tag = 0; tag < 256; tag++) {
            int length = (tag >> 2) + 1;
            if ((tag & 3) == 1) {
                COPIES[tag] = (0xff << 16) | ((tag >> 5) << 8) | (((tag >> 2) & 7) + 4);
            } else if ((tag & 3) == 2 && length <= MAX_FAST_BYTES) {
                COPIES[tag] = (0xffff << 16) | length;
            } else if ((tag & 3) == 0 && length <= MAX_FAST_BYTES) {
                LITERALS[tag] = (length << 8) | (length + 1);
            }
        }
    }

    private final byte[] output;
    private final int outputStart;
    private final int outputEnd;
    private final boolean numbers;
    private int written;

    private Snappy(ByteCursor input, byte[] output, int offset, int length, boolean numbers) {
        super(input.bytes, input.position, input.end);
        this.output = output;
        outputStart = offset;
        outputEnd = offset + length;
        this.numbers = numbers;
        written = offset;
    }

    /**
     * Returns the bytes produced, which are at most {@code length}. The array beyond them may be overwritten.
     *
     * @param numbers whether the page has values of a fixed width; it only chooses the faster loop
     * @param vectors whether to leave most of the work to {@link SnappyMoves}
     */
    static int decompress(ByteCursor input, byte[] output, int offset, int length, boolean numbers, boolean vectors) {
        return decompress(input, output, offset, length, numbers, vectors ? SnappyMoves.ofThisThread() : null);
    }

    static int decompress(
            ByteCursor input, byte[] output, int offset, int length, boolean numbers, @Nullable SnappyMoves moves) {
        Snappy snappy = new Snappy(input, output, offset, length, numbers);
        if (snappy.varint() != length) {
            return -1;
        }
        if (moves != null) {
            snappy.mostlyByMoves(moves);
        }
        snappy.bySteps(snappy.end);
        return snappy.written - offset;
    }

    /** Where long literals are many, most of each list would be made in vain, so the pauses between lists grow. */
    private void mostlyByMoves(SnappyMoves moves) {
        int pause = SHORTEST_PAUSE;
        while (end - position >= 2 * BLOCK_BYTES) {
            if (SnappyMoves.canPass(bytes[position]) && oneStretch(moves)) {
                pause = Math.max(SHORTEST_PAUSE, pause / 2);
            } else {
                bySteps(position + Math.min(pause, end - position));
                pause = Math.min(LONGEST_PAUSE, pause * 4);
            }
        }
    }

    /** Returns whether it came to the stretch's end. A tag that is no plain move is checked and decoded alone. */
    private boolean oneStretch(SnappyMoves moves) {
        int start = position;
        int length = Math.min(STRETCH_BYTES, ((end - start) / BLOCK_BYTES - 1) * BLOCK_BYTES);
        if (!moves.list(bytes, start, length, output, outputStart, written, outputEnd)) {
            return false;
        }
        for (int tag = moves.move(output, 0); ; tag = moves.move(output, tag + 1)) {
            position = start + moves.place(tag);
            written = moves.target(tag);
            if (tag == moves.count()) {
                return true;
            }
            if (!SnappyMoves.canPass(bytes[position])) {
                return false;
            }
            oneTag();
        }
    }

    private void bySteps(int until) {
        int readLimit = Math.min(until, end - MARGIN);
        while (position < until) {
            if (numbers) {
                fastNumbers(readLimit);
            } else {
                fastText(readLimit);
            }
            oneTag();
        }
    }

    /** In text a copy often follows a copy, unpredictably, so a missing literal is taken as one of no bytes. */
    private void fastText(int readLimit) {
        byte[] in = bytes;
        byte[] out = output;
        int read = position;
        int write = written;
        int writeLimit = outputEnd - MARGIN;
        while (read < readLimit && write < writeLimit) {
            int literal = LITERALS[in[read] & 0xff];
            putLong(out, write, longAt(in, read + 1));
            putLong(out, write + 8, longAt(in, read + 9));
            write += literal >> 8;
            read += literal & 0xff;
            int tag = intAt(in, read);
            int length = shortCopy(tag, out, write);
            if (length == 0) {
                break;
            }
            write += length;
            read += (tag & 3) + 1;
        }
        position = read;
        written = write;
    }

    /** Among numbers the copy's tag nearly always lies in the literal's eight bytes, which saves waiting for a load. */
    private void fastNumbers(int readLimit) {
        byte[] in = bytes;
        byte[] out = output;
        int read = position;
        int write = written;
        int writeLimit = outputEnd - MARGIN;
        while (read < readLimit && write < writeLimit) {
            long word = longAt(in, read);
            int tag = (int) word & 0xff;
            int offsetBytes;
            if ((tag & 3) == 0 && tag < 24) {
                offsetBytes = (int) (word >>> (tag * 2 + 16)) & 3;
                putLong(out, write, word >>> 8);
                write += (tag >> 2) + 1;
                read += (tag >> 2) + 2;
            } else {
                putLong(out, write, longAt(in, read + 1));
                putLong(out, write + 8, longAt(in, read + 9));
                write += LITERALS[tag] >> 8;
                read += LITERALS[tag] & 0xff;
                offsetBytes = in[read] & 3;
            }
            int length = shortCopy(intAt(in, read), out, write);
            if (length == 0) {
                break;
            }
            write += length;
            read += offsetBytes + 1;
        }
        position = read;
        written = write;
    }

    /** Returns its length, or 0 if the tag is anything but a short copy of bytes that are all there. */
    private int shortCopy(int tag, byte[] out, int write) {
        int copy = COPIES[tag & 0xff];
        int length = copy & 0xff;
        int distance = ((tag >>> 8) & (copy >>> 16)) | (copy & 0x700);
        int from = write - distance;
        if (distance < length || from < outputStart) {
            return 0;
        }
        putLong(out, write, longAt(out, from));
        if (length > 8) {
            putLong(out, write + 8, longAt(out, from + 8));
        }
        return length;
    }

    private void oneTag() {
        int tag = unsignedByte();
        int size = tag >> 2;
        switch (tag & 3) {
            case 0 -> literal((size < 60 ? size : littleEndian(size - 59)) + 1);
            case 1 -> copy((size & 7) + 4, ((long) (tag >> 5) << 8) | unsignedByte());
            case 2 -> copy(size + 1, littleEndian(2));
            default -> copy(size + 1, littleEndian(4));
        }
    }

    private void literal(long length) {
        int from = take(length);
        System.arraycopy(bytes, from, output, reserve((int) length), (int) length);
    }

    private void copy(int length, long distance) {
        if (distance == 0 || distance > written - outputStart) {
            throw new MalformedParquetException("a copy starts outside the page");
        }
        int to = reserve(length);
        int from = to - (int) distance;
        if (distance >= Long.BYTES && written <= outputEnd - Long.BYTES) {
            // A value that repeats, as a sorted key does, is many copies too short for arraycopy.
            for (int at = 0; at < length; at += Long.BYTES) {
                putLong(output, to + at, longAt(output, from + at));
            }
            return;
        }
        // A copy may overlap its own output; each round then doubles what can be copied at once.
        while (to < written) {
            int step = Math.min(to - from, written - to);
            System.arraycopy(output, from, output, to, step);
            to += step;
        }
    }

    private int reserve(int length) {
        if (length > outputEnd - written) {
            throw new MalformedParquetException("it is longer than its header says");
        }
        written += length;
        return written - length;
    }
}
