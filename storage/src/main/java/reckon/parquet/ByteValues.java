package reckon.parquet;

import static reckon.parquet.ByteCursor.intAt;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;

/** Text and blobs. They stay codes into the file's dictionary unless a batch also meets a page without one. */
final class ByteValues implements Values {
    private static final int[] NONE = {};
    private static final byte[] NO_BYTES = {};
    /** Later steps work once for each word, so a dictionary with more words than the batch has rows is a loss. */
    private static final int ALWAYS_KEPT_WORDS = 256;

    private final boolean text;
    private Vector.Bytes words = new Vector.Bytes(NO_BYTES, new int[1], null);
    private int wordCount;
    private ByteCursor page = new ByteCursor(NO_BYTES, 0, 0);
    private int pageIndex;
    /** Whether the page is as long as if all of its values had the expected length. */
    private boolean sameLengths;

    private int capacity;
    private int[] codes = NONE;
    /** The values before this one are in {@link #data}, and those from it on are still codes. */
    private int spelled;

    private int added;
    private byte[] data = NO_BYTES;
    private int[] offsets = NONE;
    private int expectedBytesAValue = 8;

    ByteValues(boolean text) {
        this.text = text;
    }

    @Override
    public void setDictionary(ByteCursor dictionary, int size) {
        if (size > dictionary.end / Integer.BYTES) {
            throw new MalformedParquetException("a dictionary is too short for its words");
        }
        byte[] wordData = new byte[dictionary.end - size * Integer.BYTES];
        int[] wordOffsets = new int[size + 1];
        for (int word = 0; word < size; word++) {
            int length = dictionary.littleEndianInt();
            System.arraycopy(dictionary.bytes, dictionary.take(length), wordData, wordOffsets[word], length);
            wordOffsets[word + 1] = wordOffsets[word] + length;
        }
        if (text) {
            Utf8.check(wordData, wordOffsets, size);
        }
        words = new Vector.Bytes(wordData, wordOffsets, null);
        wordCount = size;
    }

    @Override
    public void setPlain(ByteCursor values, int count) {
        page = values;
        pageIndex = 0;
        int bytes = values.end - values.position;
        expectedBytesAValue = Math.max(0, bytes / Math.max(1, count) - Integer.BYTES);
        sameLengths = bytes == (Integer.BYTES + expectedBytesAValue) * count;
    }

    @Override
    public void start(int rows) {
        capacity = rows;
        codes = NONE;
        offsets = NONE;
        data = NO_BYTES;
        spelled = 0;
        added = 0;
    }

    @Override
    public void addCoded(Runs runs, int[] indexes, int count) {
        if (codes.length == 0) {
            codes = new int[capacity];
        }
        runs.gather(indexes, count, codes, added);
        Values.checkCodes(codes, added, added + count, wordCount);
        added += count;
    }

    @Override
    public void addPlain(int[] indexes, int count) {
        spellCodes();
        for (int i = 0; i < count; i++) {
            passValues(indexes[i] - pageIndex);
            int length = page.littleEndianInt();
            append(page.bytes, page.take(length), length);
            pageIndex = indexes[i] + 1;
        }
        added = spelled;
    }

    private void passValues(int count) {
        byte[] bytes = page.bytes;
        int position = page.position;
        int passed = 0;
        // While lengths repeat, as those of identifiers do, a value's place need not wait for the length before it.
        int expected = expectedBytesAValue;
        for (; sameLengths && passed < count && intAt(bytes, position) == expected; passed++) {
            position += Integer.BYTES + expected;
        }
        int signs = 0;
        for (; passed < count; passed++) {
            int length = intAt(bytes, position);
            signs |= length;
            position += Integer.BYTES + length;
        }
        page.take(signs < 0 ? -1 : position - page.position);
    }

    private void spellCodes() {
        if (offsets.length == 0) {
            offsets = new int[capacity + 1];
            data = new byte[(int) Math.min(4 << 20, (long) capacity * expectedBytesAValue)];
        }
        int[] wordOffsets = words.offsets();
        while (spelled < added) {
            int code = codes[spelled];
            append(words.data(), wordOffsets[code], wordOffsets[code + 1] - wordOffsets[code]);
        }
    }

    private void append(byte[] bytes, int start, int length) {
        int used = offsets[spelled];
        if (length > data.length - used) {
            data = Arrays.copyOf(data, Workspace.affordable((long) used + length + used / 2));
        }
        System.arraycopy(bytes, start, data, used, length);
        offsets[++spelled] = used + length;
    }

    @Override
    public Vector finish(int rows, boolean @Nullable [] nulls) {
        if (spelled == 0 && added > 0 && wordCount <= Math.max(ALWAYS_KEPT_WORDS, rows)) {
            for (int row = rows - 1, from = added; nulls != null && row >= from; row--) {
                codes[row] = nulls[row] ? 0 : codes[--from];
            }
            return new Vector.Dictionary(codes, words, wordCount, nulls);
        }
        spellCodes();
        if (text) {
            Utf8.check(data, offsets, added);
        }
        for (int row = rows - 1, from = added; nulls != null && row >= from; row--) {
            offsets[row + 1] = offsets[from];
            from -= nulls[row] ? 0 : 1;
        }
        return new Vector.Bytes(data, offsets, nulls);
    }
}
