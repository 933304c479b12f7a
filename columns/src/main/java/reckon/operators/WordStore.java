package reckon.operators;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reckon.columns.Memory;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vectors;

/**
 * Numbered words, one after another in chunks, of which a word may span several. So the store grows without a copy, and
 * has no array that a tight heap would have to be compacted for.
 */
final class WordStore {
    private static final int CHUNK_BITS = 16;
    private static final int CHUNK_BYTES = 1 << CHUNK_BITS;

    /** The first grows to its size. */
    private byte[][] chunks = {new byte[256]};

    private int chunkCount = 1;
    private int[] offsets = new int[16];
    private int size;

    int size() {
        return size;
    }

    /** Gives the word's number. */
    int add(byte[] data, int from, int length) {
        int start = offsets[size];
        int end = Vectors.arrayLength((long) start + length);
        for (int at = start; at < end; ) {
            int count = countInChunk(at, end);
            Memory.append(data, from + (at - start), chunkWithRoom(at, count), placeOf(at), count);
            at += count;
        }
        if (size + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        offsets[size + 1] = end;
        return size++;
    }

    private byte[] chunkWithRoom(int at, int count) {
        int chunk = at >>> CHUNK_BITS;
        int needed = placeOf(at) + count;
        if (chunk == chunkCount) {
            chunks = chunk == chunks.length ? Arrays.copyOf(chunks, 2 * chunk) : chunks;
            chunks[chunkCount++] = new byte[CHUNK_BYTES + Memory.SHORT_COPY_BYTES];
        } else if (needed + Memory.SHORT_COPY_BYTES > chunks[chunk].length) {
            chunks[chunk] = Arrays.copyOf(chunks[chunk], Math.min(2 * needed, CHUNK_BYTES) + Memory.SHORT_COPY_BYTES);
        }
        return chunks[chunk];
    }

    private static int placeOf(int offset) {
        return offset & (CHUNK_BYTES - 1);
    }

    private static int countInChunk(int at, int end) {
        return Math.min(end - at, CHUNK_BYTES - placeOf(at));
    }

    boolean isSame(int word, byte[] other, int from, int length) {
        int start = offsets[word];
        int end = offsets[word + 1];
        if (length != end - start) {
            return false;
        }
        if (length > 0 && countInChunk(start, end) == length) {
            return areSame(chunks[start >>> CHUNK_BITS], placeOf(start), other, from, length);
        }
        for (int at = start; at < end; at += countInChunk(at, end)) {
            if (!areSame(chunks[at >>> CHUNK_BITS], placeOf(at), other, from + (at - start), countInChunk(at, end))) {
                return false;
            }
        }
        return true;
    }

    private static boolean areSame(byte[] data, int start, byte[] other, int from, int length) {
        if (length < Long.BYTES) {
            return Memory.getPartialLong(data, start, length) == Memory.getPartialLong(other, from, length);
        }
        int last = length - Long.BYTES;
        return last <= Long.BYTES
                ? Memory.getLong(data, start) == Memory.getLong(other, from)
                        && Memory.getLong(data, start + last) == Memory.getLong(other, from + last)
                : Arrays.equals(data, start, start + length, other, from, from + length);
    }

    int length(int word) {
        return offsets[word + 1] - offsets[word];
    }

    /** Words that follow each other are copied together. */
    Bytes gather(int[] words, boolean @Nullable [] nulls) {
        int[] ends = new int[words.length + 1];
        for (int i = 0; i < words.length; i++) {
            ends[i + 1] = Vectors.arrayLength((long) ends[i] + length(words[i]));
        }
        byte[] data = new byte[ends[words.length]];
        for (int i = 0; i < words.length; ) {
            int first = i++;
            while (i < words.length && words[i] == words[i - 1] + 1) {
                i++;
            }
            int start = offsets[words[first]];
            int end = offsets[words[i - 1] + 1];
            for (int at = start; at < end; at += countInChunk(at, end)) {
                System.arraycopy(
                        chunks[at >>> CHUNK_BITS],
                        placeOf(at),
                        data,
                        ends[first] + (at - start),
                        countInChunk(at, end));
            }
        }
        return new Bytes(data, ends, nulls);
    }

    long textBytes() {
        return offsets[size];
    }

    long sizeInBytes() {
        return (long) chunks[0].length * chunkCount + (long) Integer.BYTES * offsets.length;
    }
}
