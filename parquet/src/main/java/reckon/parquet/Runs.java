package reckon.parquet;

import static reckon.parquet.ByteCursor.longAt;

import java.util.Arrays;

/**
 * Parquet's hybrid of repeated and bit-packed runs, unpacked only at the places that are asked for. Writers end a packed
 * run after a few hundred values, and each end would cost a reader a wrongly guessed branch. So packed runs that follow
 * each other are first moved together, within the page.
 */
final class Runs {
    /** Four such values lie within one read of 64 bits, wherever in a byte they start. */
    static final int MOST_BITS_OF_FOUR = 14;

    /** For more within one run, it pays to search for the last. */
    private static final int FEW_PICKS = 128;

    private final byte[] bytes;
    private final int bits;
    /** By run, and after the last: the place of its first value. */
    private int[] starts = new int[8];
    /** By run: the repeated value, or the complement of the packed ones' offset. */
    private int[] contents = new int[8];

    private int runs;

    /** Takes the runs of at least so many values. */
    Runs(ByteCursor input, int bits, int count) {
        if (bits > Integer.SIZE) {
            throw new MalformedParquetException("dictionary codes have " + bits + " bits");
        }
        bytes = input.bytes;
        this.bits = bits;
        while (starts[runs] < count) {
            int first = input.unsignedByte();
            long header = first < 0x80 ? first : ((input.varint() << 7) | (first & 0x7f)) & 0xffffffffL;
            if ((header & 1) == 0) {
                int width = (bits + 7) >>> 3;
                long value = longAt(bytes, input.take(width)) & ((1L << (8 * width)) - 1);
                add(header >>> 1, (int) Math.min(Integer.MAX_VALUE, value));
            } else {
                addPacked(input, header >>> 1);
            }
        }
    }

    /** PLAIN booleans, which are one packed run without a header. */
    static Runs ofBits(ByteCursor input, int count) {
        Runs runs = new Runs(input, 1, 0);
        runs.add(count, ~input.take((count + 7L) / 8));
        return runs;
    }

    private void addPacked(ByteCursor input, long eights) {
        // A writer may leave out the padding of its last run.
        int length = (int) Math.min(eights * bits, input.end - input.position);
        long values = length == eights * bits ? eights * 8 : length * 8L / bits;
        int offset = input.take(length);
        if (runs == 0 || contents[runs - 1] >= 0) {
            add(values, ~offset);
            return;
        }
        int earlier = starts[runs] - starts[--runs];
        System.arraycopy(bytes, offset, bytes, ~contents[runs] + earlier / 8 * bits, length);
        add(earlier + values, contents[runs]);
    }

    private void add(long values, int content) {
        if (runs + 1 == starts.length) {
            starts = Arrays.copyOf(starts, Workspace.affordable(16L * starts.length) / 8);
            contents = Arrays.copyOf(contents, starts.length);
        }
        contents[runs] = content;
        starts[runs + 1] = (int) Math.min(Integer.MAX_VALUE, starts[runs] + values);
        runs += values == 0 ? 0 : 1;
    }

    int bits() {
        return bits;
    }

    private int runOf(int place) {
        int found = Arrays.binarySearch(starts, 0, runs, place);
        return found < 0 ? ~found - 1 : found;
    }

    /** Where place 0 would be, in bits, if a packed run began there. */
    private long originOf(int run) {
        return ~contents[run] * 8L - (long) starts[run] * bits;
    }

    /** Writes the values at some places to the target, from an offset on. */
    void gather(Picks picks, int[] target, int offset) {
        if (picks.areDense()) {
            copy(picks.first(), picks.last() + 1, target, offset - picks.first());
        } else if (picks.count() > 0) {
            for (int run = runOf(picks.first()), done = picks.from(); done < picks.to(); run++) {
                if (picks.rows()[done] + picks.shift() < starts[run + 1]) {
                    done = gather(run, picks, done, target, offset - picks.from());
                }
            }
        }
    }

    private int gather(int run, Picks picks, int from, int[] target, int offset) {
        int[] rows = picks.rows();
        int to = picks.to();
        int last = Math.min(starts[run + 1] - 1, picks.last()) - picks.shift();
        int content = contents[run];
        int i = from;
        if (content >= 0) {
            for (; i < to && rows[i] <= last; i++) {
                target[offset + i] = content;
            }
            return i;
        }
        long width = bits;
        long origin = originOf(run) + picks.shift() * width;
        if (to - from > FEW_PICKS && rows[from + FEW_PICKS] <= last) {
            int end = new Picks(rows, from, to, 0).before(last + 1L).to();
            unpackAt(origin, rows, from, end, target, offset);
            return end;
        }
        for (; i < to && rows[i] <= last; i++) {
            target[offset + i] = codeAt(bytes, origin + rows[i] * width, width);
        }
        return i;
    }

    private void unpackAt(long origin, int[] rows, int from, int to, int[] target, int offset) {
        byte[] bytes = this.bytes;
        long width = bits;
        for (int i = from; i < to; i++) {
            target[offset + i] = codeAt(bytes, origin + rows[i] * width, width);
        }
    }

    /** The value at a place goes to that place plus the shift. */
    private void copy(int from, int to, int[] target, int shift) {
        for (int run = runOf(from), at = from; at < to; at = starts[++run]) {
            int end = Math.min(to, starts[run + 1]);
            if (contents[run] >= 0) {
                Arrays.fill(target, at + shift, end + shift, contents[run]);
            } else {
                unpack(originOf(run) + (long) at * bits, target, at + shift, end + shift);
            }
        }
    }

    private void unpack(long firstBit, int[] target, int from, int to) {
        byte[] bytes = this.bytes;
        int width = bits;
        int mask = (1 << width) - 1;
        long bit = firstBit;
        int at = from;
        for (; width <= MOST_BITS_OF_FOUR && at < to - 3; at += 4) {
            long word = longAt(bytes, (int) (bit >>> 3)) >>> (bit & 7);
            target[at] = (int) word & mask;
            target[at + 1] = (int) (word >>> width) & mask;
            target[at + 2] = (int) (word >>> width >>> width) & mask;
            target[at + 3] = (int) (word >>> width >>> width >>> width) & mask;
            bit += 4L * width;
        }
        for (; at < to; at++) {
            target[at] = codeAt(bytes, bit, width);
            bit += width;
        }
    }

    /** Appends the rows of dense picks whose codes pass, and returns the new count. */
    int select(Picks picks, PassingCodes passing, int[] selected, int count) {
        int total = count;
        int to = picks.last() + 1;
        for (int at = picks.first(), run = runOf(at); at < to; run += at == starts[run + 1] ? 1 : 0) {
            int rows = Math.min(Long.SIZE, Math.min(to, starts[run + 1]) - at);
            int place = at - starts[run];
            long flags;
            if (contents[run] >= 0) {
                flags = passing.passes(contents[run]) ? -1L >>> -rows : 0;
            } else if (rows >= 8 && place % 8 == 0) {
                flags = passing.test(bytes, ~contents[run] + place / 8 * bits, rows / 8);
                rows -= rows % 8;
            } else {
                flags = passing.passes(codeAt(bytes, originOf(run) + (long) at * bits, bits)) ? 1 : 0;
                rows = 1;
            }
            total = list(flags, at - picks.shift(), selected, total);
            at += rows;
        }
        return total;
    }

    private static int list(long flags, int first, int[] selected, int count) {
        int total = count;
        for (long left = flags; left != 0; left &= left - 1) {
            selected[total++] = first + Long.numberOfTrailingZeros(left);
        }
        return total;
    }

    private static int codeAt(byte[] bytes, long bit, long width) {
        return (int) ((longAt(bytes, (int) (bit >>> 3)) >>> (bit & 7)) & ((1L << width) - 1));
    }

    /** For levels of one bit: whether they are all 1, as one run. */
    boolean areOnes() {
        return runs == 1 && contents[0] == 1;
    }

    /** For levels of one bit: the first {@code count} as a bitmap. */
    long[] toBitmap(int count) {
        long[] bitmap = new long[count / Long.SIZE + 2];
        for (int run = 0; run < runs; run++) {
            int content = contents[run];
            int end = Math.min(starts[run + 1], count);
            for (int at = starts[run]; content != 0 && at < end; at += Long.SIZE) {
                long word = content < 0 ? longAt(bytes, ~content + ((at - starts[run]) >>> 3)) : -1;
                word &= -1L >>> Math.max(0, Long.SIZE - (end - at));
                bitmap[at >>> 6] |= word << at;
                bitmap[(at >>> 6) + 1] |= word >>> 1 >>> ~at;
            }
        }
        return bitmap;
    }
}
