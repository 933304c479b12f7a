package reckon.columns;

import java.util.Arrays;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Lists;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Structs;
import reckon.columns.Vector.Wides;

/**
 * Hashes rows, the same on every machine. Rows that are equal hash alike once they are {@link Canonical}.
 *
 * <p>The upper half of a hash chooses the partition, so a table within one partition must use the lower half.
 */
public final class Hashes {
    private static final long SEED = 0x2545F4914F6CDD1DL;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long NULL = 0x6A09E667F3BCC909L;

    private Hashes() {}

    public static long[] ofRows(Batch canonical) {
        return ofRows(canonical, Scratch.NONE);
    }

    public static long[] ofRows(Batch canonical, Scratch scratch) {
        int rows = canonical.rows();
        long[] hashes = begin(rows, scratch);
        for (Vector vector : canonical.vectors()) {
            fold(hashes, rows, vector);
        }
        finish(hashes, rows);
        return hashes;
    }

    /** The lower half of each hash. */
    public static int[] tagsOf(Batch canonical) {
        int[] tags = new int[canonical.rows()];
        try (Scratch scratch = Scratch.open()) {
            long[] hashes = ofRows(canonical, scratch);
            for (int row = 0; row < tags.length; row++) {
                tags[row] = (int) hashes[row];
            }
        }
        return tags;
    }

    /** For a caller that has one column at a time: it folds each in, and then takes the digest. */
    static long[] begin(int rows, Scratch scratch) {
        long[] hashes = scratch.longs(rows);
        Arrays.fill(hashes, 0, rows, SEED);
        return hashes;
    }

    static void fold(long[] hashes, int rows, Vector canonical) {
        if (canonical instanceof Dictionary coded && coded.size() <= rows && coded.nulls() == null) {
            foldWords(hashes, rows, ofStrings(coded.words(), coded.size(), Scratch.NONE), coded.codes());
            return;
        }
        try (Scratch scratch = Scratch.open()) {
            long[] values = summaries(canonical, rows, scratch);
            boolean[] nulls = canonical.nulls();
            fold(hashes, rows, nulls == null ? values : withNulls(values, nulls, rows, scratch.longs(rows)));
        }
    }

    /** For some of the rows, which begin there. */
    static void foldAt(long[] hashes, int at, int rows, Vector canonical) {
        try (Scratch scratch = Scratch.open()) {
            long[] own = scratch.longs(rows);
            System.arraycopy(hashes, at, own, 0, rows);
            fold(own, rows, canonical);
            System.arraycopy(own, 0, hashes, at, rows);
        }
    }

    /** A column that hashes as this one does, and at less cost if it is hashed more than once. */
    public static Vector summary(Vector canonical, int rows) {
        return new Longs(summaries(canonical, rows, Scratch.NONE), canonical.nulls());
    }

    /** The sum of the rows' hashes, which does not depend on their order or on how they are cut into batches. */
    public static long digest(Batch canonical) {
        try (Scratch scratch = Scratch.open()) {
            long[] hashes = begin(canonical.rows(), scratch);
            for (Vector vector : canonical.vectors()) {
                fold(hashes, canonical.rows(), vector);
            }
            return digest(hashes, canonical.rows());
        }
    }

    static long digest(long[] folded, int rows) {
        finish(folded, rows);
        long sum = 0;
        for (int i = 0; i < rows; i++) {
            sum += folded[i];
        }
        return sum;
    }

    public static int partition(long hash, int partitions) {
        return (int) (((hash >>> 32) * partitions) >>> 32);
    }

    /** A different number for each number, in which every bit depends on all of the argument's. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> 32);
    }

    static long ofBytes(byte[] data, int from, int to) {
        long hash = (to - from + 1L) * SEED;
        int at = from;
        for (; to - at >= Long.BYTES; at += Long.BYTES) {
            hash = step(hash, Memory.getLong(data, at));
        }
        return mix(step(hash, Memory.getPartialLong(data, at, to - at)));
    }

    private static long step(long hash, long value) {
        return (Long.rotateLeft(hash, 29) + value) * MULTIPLIER;
    }

    private static void fold(long[] hashes, int rows, long[] values) {
        for (int i = 0; i < rows; i++) {
            hashes[i] = step(hashes[i], values[i]);
        }
    }

    /** Without a branch, which the NULLs would defeat. */
    private static long[] withNulls(long[] values, boolean[] nulls, int rows, long[] result) {
        for (int i = 0; i < rows; i++) {
            result[i] = values[i] ^ ((values[i] ^ NULL) & -Vectors.bit(nulls[i]));
        }
        return result;
    }

    private static void foldWords(long[] hashes, int rows, long[] words, int[] codes) {
        for (int i = 0; i < rows; i++) {
            hashes[i] = step(hashes[i], words[codes[i]]);
        }
    }

    private static void finish(long[] hashes, int rows) {
        for (int i = 0; i < rows; i++) {
            hashes[i] = mix(hashes[i]);
        }
    }

    /** One number for each value; those of NULLs mean nothing. */
    private static long[] summaries(Vector vector, int rows, Scratch scratch) {
        return switch (vector) {
            case Longs v -> v.values();
            case Wides v -> ofWides(v, rows);
            case Bytes v -> ofStrings(v, rows, scratch);
            case Dictionary v ->
                v.size() <= rows
                        ? Vectors.gather(ofStrings(v.words(), v.size(), scratch), v.codes(), rows, scratch.longs(rows))
                        : ofStrings(Vectors.plain(v, rows), rows, scratch);
            case Lists v -> ofLists(v, rows);
            case Structs v -> ofRows(new Batch(rows, v.fields()), scratch);
        };
    }

    private static long[] ofWides(Wides vector, int rows) {
        long[] hashes = new long[rows];
        for (int i = 0; i < rows; i++) {
            hashes[i] = vector.low()[i] + mix(vector.high()[i]);
        }
        return hashes;
    }

    private static long[] ofStrings(Bytes vector, int rows, Scratch scratch) {
        byte[] data = vector.data();
        int[] offsets = vector.offsets();
        long[] hashes = scratch.longs(rows);
        for (int i = 0; i < rows; i++) {
            hashes[i] = ofBytes(data, offsets[i], offsets[i + 1]);
        }
        return hashes;
    }

    private static long[] ofLists(Lists vector, int rows) {
        int[] offsets = vector.offsets();
        long[] elements = ofRows(new Batch(offsets[rows], Arrays.asList(vector.elements())));
        long[] hashes = new long[rows];
        for (int i = 0; i < rows; i++) {
            for (int element = offsets[i]; element < offsets[i + 1]; element++) {
                hashes[i] = step(hashes[i], elements[element]);
            }
        }
        return hashes;
    }
}
