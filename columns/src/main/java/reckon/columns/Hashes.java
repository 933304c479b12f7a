package reckon.columns;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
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
        long[] hashes = new long[canonical.rows()];
        Arrays.fill(hashes, SEED);
        for (Vector vector : canonical.vectors()) {
            if (vector instanceof Dictionary coded && coded.size() <= hashes.length && coded.nulls() == null) {
                foldWords(hashes, ofStrings(coded.words(), coded.size()), coded.codes());
            } else {
                fold(hashes, summaries(vector, hashes.length), vector.nulls());
            }
        }
        finish(hashes);
        return hashes;
    }

    /** A column that hashes as this one does, and at less cost if it is hashed more than once. */
    public static Vector summary(Vector canonical, int rows) {
        return new Longs(summaries(canonical, rows), canonical.nulls());
    }

    /** The sum of the rows' hashes, which does not depend on their order or on how they are cut into batches. */
    public static long digest(Batch canonical) {
        long sum = 0;
        for (long hash : ofRows(canonical)) {
            sum += hash;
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

    private static void fold(long[] hashes, long[] values, boolean @Nullable [] nulls) {
        if (nulls == null) {
            for (int i = 0; i < hashes.length; i++) {
                hashes[i] = step(hashes[i], values[i]);
            }
        } else {
            for (int i = 0; i < hashes.length; i++) {
                hashes[i] = step(hashes[i], nulls[i] ? NULL : values[i]);
            }
        }
    }

    private static void foldWords(long[] hashes, long[] words, int[] codes) {
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = step(hashes[i], words[codes[i]]);
        }
    }

    private static void finish(long[] hashes) {
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = mix(hashes[i]);
        }
    }

    /** One number for each value; those of NULLs mean nothing. */
    private static long[] summaries(Vector vector, int rows) {
        return switch (vector) {
            case Longs v -> v.values();
            case Wides v -> ofWides(v, rows);
            case Bytes v -> ofStrings(v, rows);
            case Dictionary v -> v.size() <= rows ? ofWords(v, rows) : ofStrings(Vectors.plain(v, rows), rows);
            case Lists v -> ofLists(v, rows);
            case Structs v -> ofRows(new Batch(rows, v.fields()));
        };
    }

    private static long[] ofWides(Wides vector, int rows) {
        long[] hashes = new long[rows];
        for (int i = 0; i < rows; i++) {
            hashes[i] = vector.low()[i] + mix(vector.high()[i]);
        }
        return hashes;
    }

    private static long[] ofStrings(Bytes vector, int rows) {
        byte[] data = vector.data();
        int[] offsets = vector.offsets();
        long[] hashes = new long[rows];
        for (int i = 0; i < rows; i++) {
            hashes[i] = ofBytes(data, offsets[i], offsets[i + 1]);
        }
        return hashes;
    }

    private static long[] ofWords(Dictionary vector, int rows) {
        Longs words = new Longs(ofStrings(vector.words(), vector.size()), null);
        return ((Longs) Vectors.gather(words, vector.codes(), rows)).values();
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
