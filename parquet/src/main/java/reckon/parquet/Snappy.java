package reckon.parquet;

import static reckon.parquet.ByteCursor.longAt;
import static reckon.parquet.ByteCursor.putLong;
import static reckon.parquet.SnappyMoves.BLOCK_BYTES;
import static reckon.parquet.SnappyMoves.STRETCH_BYTES;

import org.jspecify.annotations.Nullable;

/**
 * Snappy, for pages of identifiers and timestamps. They compress into a literal and a copy of a few bytes for every
 * value, so the time goes into finding the next tag rather than into moving bytes. This class checks and decodes single tags,
 * and leaves the runs of usual ones to {@link SnappySteps}, {@link SnappySorted} or {@link SnappyMoves}.
 */
final class Snappy extends ByteCursor {
    /** A fast step reads and writes up to this many bytes without looking at the ends. */
    private static final int MARGIN = 40;

    /** Vectors take a page to its end only if its array has so many more bytes. */
    static final int SPARE_BYTES = STRETCH_BYTES + 4 * BLOCK_BYTES;

    static final int MOST_LEFT_BYTES = 2 * BLOCK_BYTES;

    private static final int SHORTEST_PAUSE = 128;
    private static final int LONGEST_PAUSE = 64 << 10;
    private static final int BYTES_A_LOOK = 64 << 10;

    private final byte[] output;
    private final int outputStart;
    private final int outputEnd;
    private final boolean numbers;
    private final @Nullable SnappyMoves moves;
    private final SnappySorted sortedSteps;
    private int written;
    /** No tag may start here or later, since the rest of it may be in the next piece. */
    private int lastStart;
    /** The bytes of a literal that are in later pieces. */
    private int owed;

    private int pause = SHORTEST_PAUSE;
    private boolean begun;
    private boolean sorted;

    /**
     * The output's array may be overwritten beyond its length.
     *
     * @param input is to hold each piece of the page in turn
     * @param numbers whether the page has values of a fixed width; it only chooses the faster loop
     * @param moves to leave most of the work to
     */
    Snappy(byte[] input, byte[] output, int offset, int length, boolean numbers, @Nullable SnappyMoves moves) {
        super(input, 0, 0);
        this.moves = moves;
        this.output = output;
        outputStart = offset;
        outputEnd = offset + length;
        this.numbers = numbers;
        written = offset;
        sortedSteps = new SnappySorted(input, output, outputStart, outputEnd);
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
        Snappy snappy = new Snappy(input.bytes, output, offset, length, numbers, moves);
        var _ = snappy.decode(input.position, input.end, true);
        return snappy.produced();
    }

    /**
     * Decodes the next piece of the input, and returns where it stopped. The next piece must start with the bytes from
     * there on, which are at most {@link #MOST_LEFT_BYTES}. No piece but the last may have fewer.
     */
    int decode(int from, int to, boolean isLast) {
        position = from;
        end = to;
        lastStart = isLast ? to : to - MOST_LEFT_BYTES;
        if (!begun && varint() != outputEnd - outputStart) {
            throw new MalformedParquetException("it does not have the size that its header gives");
        }
        begun = true;
        literal(owed);
        while (position < lastStart) {
            boolean wasSorted = sorted;
            sorted = numbers && sortedSteps.suits(position, end - MARGIN);
            // A compressor starts anew every 64 KiB, and then has little else to copy from. So one look proves little.
            int trusted = sorted && !wasSorted ? BYTES_A_LOOK / 64 : BYTES_A_LOOK;
            int until = position + Math.min(lastStart - position, trusted);
            if (moves != null && !sorted) {
                byTheFasterWay(moves, until);
            }
            bySteps(until);
        }
        return position;
    }

    int produced() {
        return written - outputStart;
    }

    private void byTheFasterWay(SnappyMoves moves, int until) {
        SnappyChoice choice = moves.choice(numbers);
        if (until - position > 2 * SnappyChoice.TIMED_BYTES + STRETCH_BYTES && choice.isHeatDue()) {
            int start = position;
            long startNanos = System.nanoTime();
            mostlyByMoves(moves, start + SnappyChoice.TIMED_BYTES);
            int turn = position;
            long turnNanos = System.nanoTime();
            bySteps(Math.min(until, turn + SnappyChoice.TIMED_BYTES));
            // A long literal says nothing of either way.
            if (position - start < 2 * (SnappyChoice.TIMED_BYTES + STRETCH_BYTES) && position > turn) {
                choice.record((turnNanos - startNanos) * (position - turn)
                        < (System.nanoTime() - turnNanos) * (turn - start));
            }
        }
        if (choice.favoursLists()) {
            mostlyByMoves(moves, until);
        }
    }

    /** Where long literals are many, most of each list would be made in vain, so the pauses between lists grow. */
    private void mostlyByMoves(SnappyMoves moves, int until) {
        while (position < until && end - position > MOST_LEFT_BYTES) {
            if (SnappyMoves.canPass(bytes[position]) && oneStretch(moves)) {
                pause = Math.max(SHORTEST_PAUSE, pause / 2);
            } else {
                bySteps(position + Math.min(pause, lastStart - position));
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
            if (sorted) {
                fastSorted(readLimit);
            } else {
                fastSteps(readLimit);
            }
            oneTag();
        }
    }

    /** Goes on up to a limit, or a tag that is no part of a step. */
    private void fastSteps(int readLimit) {
        int room = Math.min(readLimit - position, outputEnd - MARGIN - written);
        int steps = Math.ceilDiv(room, SnappySteps.STEP_BYTES);
        long places;
        if (moves == null) {
            places = numbers
                    ? SnappySteps.numbers(bytes, position, output, written, outputStart, steps)
                    : SnappySteps.text(bytes, position, output, written, outputStart, steps);
        } else {
            places = numbers
                    ? SnappyVectorSteps.numbers(bytes, position, output, written, outputStart, steps)
                    : SnappyVectorSteps.text(bytes, position, output, written, outputStart, steps);
        }
        position = (int) (places >>> 32);
        written = (int) places;
    }

    private void fastSorted(int readLimit) {
        sortedSteps.read = position;
        sortedSteps.written = written;
        sortedSteps.decode(readLimit);
        position = sortedSteps.read;
        written = sortedSteps.written;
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
        if (length > outputEnd - written) {
            throw new MalformedParquetException("it is longer than its header says");
        }
        int here = (int) Math.min(length, end - position);
        owed = (int) length - here;
        System.arraycopy(bytes, take(here), output, reserve(here), here);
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
