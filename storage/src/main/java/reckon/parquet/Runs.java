package reckon.parquet;

/** Parquet's hybrid of repeated and bit-packed runs, unpacked only at the positions that are asked for. */
final class Runs {
    /** Four such values lie within one read of 64 bits, wherever in a byte they start. */
    private static final int MOST_BITS_OF_FOUR = 14;

    private final ByteCursor input;
    private final int bits;
    private int runStart;
    private int runEnd;
    private boolean packed;
    /** The repeated value, or the offset of the packed ones. */
    private int run;

    Runs(ByteCursor input, int bits) {
        if (bits > Integer.SIZE) {
            throw new MalformedParquetException("dictionary codes have " + bits + " bits");
        }
        this.input = input;
        this.bits = bits;
    }

    /** PLAIN booleans, which are one packed run without a header. */
    static Runs ofBits(ByteCursor input, int count) {
        Runs runs = new Runs(input, 1);
        runs.packed = true;
        runs.runEnd = count;
        runs.run = input.take((count + 7L) / 8);
        return runs;
    }

    /** Positions ascend, also from one call to the next. */
    void gather(int[] positions, int count, int[] target, int offset) {
        int done = 0;
        while (done < count) {
            while (positions[done] >= runEnd) {
                nextRun();
            }
            done = packed
                    ? unpack(positions, done, count, target, offset)
                    : repeat(positions, done, count, target, offset);
        }
    }

    private int unpack(int[] positions, int from, int count, int[] target, int offset) {
        byte[] bytes = input.bytes;
        long width = bits;
        long origin = run * 8L - runStart * width;
        int end = runEnd;
        int i = from;
        if (bits <= MOST_BITS_OF_FOUR && positions[count - 1] - positions[from] == count - 1 - from) {
            int fours = Math.min(count - from, end - positions[from]) / 4;
            unpackFours(origin + positions[from] * width, fours, target, offset + from);
            i += 4 * fours;
        }
        for (; i < count && positions[i] < end; i++) {
            target[offset + i] = codeAt(bytes, origin + positions[i] * width, width);
        }
        return i;
    }

    private void unpackFours(long firstBit, int fours, int[] target, int offset) {
        byte[] bytes = input.bytes;
        int width = bits;
        int mask = (1 << width) - 1;
        long bit = firstBit;
        for (int at = offset; at < offset + 4 * fours; at += 4) {
            long word = ByteCursor.longAt(bytes, (int) (bit >>> 3)) >>> (bit & 7);
            target[at] = (int) word & mask;
            target[at + 1] = (int) (word >>> width) & mask;
            target[at + 2] = (int) (word >>> (2 * width)) & mask;
            target[at + 3] = (int) (word >>> (3 * width)) & mask;
            bit += 4L * width;
        }
    }

    private int repeat(int[] positions, int from, int count, int[] target, int offset) {
        int i = from;
        for (; i < count && positions[i] < runEnd; i++) {
            target[offset + i] = run;
        }
        return i;
    }

    /**
     * Appends the positions from {@code from} to {@code to} whose codes pass, each plus the shift, and returns the new
     * count. Positions ascend from one call to the next.
     */
    int select(int from, int to, int shift, PassingCodes passing, int[] selected, int count) {
        int total = count;
        for (int at = from; at < to; ) {
            while (at >= runEnd) {
                nextRun();
            }
            int rows = Math.min(Long.SIZE, Math.min(to, runEnd) - at);
            int place = at - runStart;
            long flags;
            if (!packed) {
                flags = passing.passes(run) ? -1L >>> -rows : 0;
            } else if (rows >= 8 && place % 8 == 0) {
                flags = passing.test(input.bytes, run + place / 8 * bits, rows / 8, bits);
                rows -= rows % 8;
            } else {
                flags = passing.passes(codeAt(input.bytes, run * 8L + (long) place * bits, bits)) ? 1 : 0;
                rows = 1;
            }
            for (; flags != 0; flags &= flags - 1) {
                selected[total++] = at + shift + Long.numberOfTrailingZeros(flags);
            }
            at += rows;
        }
        return total;
    }

    int bits() {
        return bits;
    }

    private static int codeAt(byte[] bytes, long bit, long width) {
        return (int) ((ByteCursor.longAt(bytes, (int) (bit >>> 3)) >>> (bit & 7)) & ((1L << width) - 1));
    }

    /** For levels of one bit: whether the first {@code count} are all 1, as one run. It consumes nothing. */
    boolean startsWithOnes(int count) {
        while (runEnd == 0) {
            nextRun();
        }
        return !packed && run == 1 && runEnd >= count;
    }

    /** For levels of one bit: the first {@code count} as a bitmap. Bits beyond them may be set. */
    long[] toBitmap(int count) {
        long[] bitmap = new long[count / Long.SIZE + 2];
        while (true) {
            int end = Math.min(runEnd, count);
            if (packed || run != 0) {
                copyBits(bitmap, end);
            }
            if (end == count) {
                return bitmap;
            }
            nextRun();
        }
    }

    private void copyBits(long[] bitmap, int end) {
        for (int at = runStart; at < end; at += Long.SIZE) {
            long word = packed ? ByteCursor.longAt(input.bytes, run + ((at - runStart) >>> 3)) : -1;
            word &= -1L >>> Math.max(0, Long.SIZE - (end - at));
            bitmap[at >>> 6] |= word << at;
            bitmap[(at >>> 6) + 1] |= word >>> 1 >>> ~at;
        }
    }

    private void nextRun() {
        long header = input.varint() & 0xffffffffL;
        long length = header >>> 1;
        packed = (header & 1) != 0;
        if (packed) {
            // A writer may leave out the padding of its last run.
            long bytes = Math.min(length * bits, input.end - input.position);
            length = bytes == length * bits ? length * 8 : bytes * 8 / bits;
            run = input.take(bytes);
        } else {
            run = (int) input.littleEndian((bits + 7) >>> 3);
        }
        runStart = runEnd;
        runEnd = (int) Math.min(Integer.MAX_VALUE, runStart + length);
    }
}
