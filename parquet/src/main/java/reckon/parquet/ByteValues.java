package reckon.parquet;

import static reckon.parquet.ByteCursor.intAt;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reckon.columns.Memory;
import reckon.columns.Scratch;
import reckon.columns.Vector;

/** Text and blobs. They stay codes into the file's dictionary unless a batch also meets a page without one. */
final class ByteValues implements Values {
    private static final int[] NONE = {};
    private static final byte[] NO_BYTES = {};
    /** Later steps work once for each word, so a dictionary with more words than the batch has rows is a loss. */
    private static final int ALWAYS_KEPT_WORDS = 256;

    /** So many values are found at once, which bounds their list. */
    private static final int STRIDE = 2048;
    /** A wrong guess of a length costs as much as waiting for this many. */
    private static final int VALUES_A_SURPRISE = 6;

    private final boolean text;
    private final Workspace workspace;
    private Vector.Bytes words = new Vector.Bytes(NO_BYTES, new int[1], null);
    private int wordCount;
    private ByteCursor page = new ByteCursor(NO_BYTES, 0, 0);
    private int pageIndex;
    /** Of the values that were passed in this page, those whose length was not the expected one. */
    private int surprises;

    private Scratch scratch = Scratch.NONE;
    private int capacity;
    private int[] codes = NONE;
    /** The values before this one are in {@link #data}, and those from it on are still codes. */
    private int spelled;

    private int added;
    private byte[] data = NO_BYTES;
    private int[] offsets = NONE;
    private int expectedBytesAValue = 8;

    ByteValues(boolean text, Workspace workspace) {
        this.text = text;
        this.workspace = workspace;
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
    public Vector words() {
        return words;
    }

    private void begin(ByteCursor values, int count) {
        page = values;
        pageIndex = 0;
        long bytes = values instanceof ZstdPage moving ? moving.remaining() : values.end - values.position;
        expectedBytesAValue = Math.max(0, Math.round((float) bytes / Math.max(1, count)) - Integer.BYTES);
        surprises = 0;
    }

    @Override
    public void start(int rows, Scratch lender) {
        scratch = lender;
        capacity = rows;
        codes = NONE;
        offsets = NONE;
        data = NO_BYTES;
        spelled = 0;
        added = 0;
    }

    @Override
    public void addCoded(Runs runs, Picks picks) {
        if (codes.length == 0) {
            codes = scratch.ints(capacity);
        }
        runs.gather(picks, codes, added);
        Values.checkCodes(codes, added, added + picks.count(), wordCount);
        added += picks.count();
    }

    @Override
    public void addPlain(DataPage source, Picks picks) {
        if (!page.equals(source.plain())) {
            begin(source.plain(), source.values());
        }
        spellCodes();
        if (page instanceof ZstdPage moving) {
            appendMoving(moving, picks);
            added = spelled;
            return;
        }
        if (picks.areDense() && picks.first() == pageIndex) {
            appendNext(picks.count());
            added = spelled;
            return;
        }
        int[] starts = workspace.codes(STRIDE + 1);
        for (int done = picks.from(); done < picks.to(); ) {
            int first = pageIndex;
            pageIndex = Math.min(first + STRIDE, picks.last() + 1);
            int length = pageIndex - first;
            int end = surprises * VALUES_A_SURPRISE <= first ? guess(starts, length) : follow(starts, length);
            page.take(end < 0 ? -1 : end - page.position);
            starts[length] = end;
            done = appendFound(picks.rows(), done, picks.to(), starts, first - picks.shift(), length);
        }
        added = spelled;
    }

    private void appendMoving(ZstdPage moving, Picks picks) {
        for (int i = picks.from(); i < picks.to(); i++) {
            for (int wanted = picks.rows()[i] + picks.shift(); pageIndex++ < wanted; ) {
                moving.copy(moving.nextLength(), null, 0);
            }
            int length = moving.nextLength();
            int used = makeRoom(length);
            moving.copy(length, data, used);
            offsets[++spelled] = used + length;
        }
    }

    /** One value is copied while the next one's length is on its way. */
    private void appendNext(int count) {
        for (int i = 0; i < count; i++) {
            int length = page.littleEndianInt();
            append(page.bytes, page.take(length), length);
        }
        pageIndex += count;
    }

    /** Lists where the next values start, and returns where they end, or a negative number. */
    private int follow(int[] starts, int count) {
        byte[] bytes = page.bytes;
        int position = page.position;
        int signs = 0;
        for (int i = 0; i < count; i++) {
            starts[i] = position;
            int length = intAt(bytes, position);
            signs |= length;
            position += Integer.BYTES + length;
        }
        return signs < 0 ? -1 : position;
    }

    /** The same. While lengths repeat, as those of identifiers do, a value's place need not wait for the one before. */
    private int guess(int[] starts, int count) {
        byte[] bytes = page.bytes;
        int position = page.position;
        int expected = expectedBytesAValue;
        int step = Integer.BYTES + expected;
        for (int i = 0; i < count; i++) {
            starts[i] = position;
            int length = intAt(bytes, position);
            position += step;
            if (length != expected) {
                if (length < 0) {
                    return -1;
                }
                surprises++;
                position += length - expected;
            }
        }
        return position;
    }

    private int appendFound(int[] rows, int from, int to, int[] starts, int firstRow, int found) {
        int i = from;
        for (; i < to && rows[i] - firstRow < found; i++) {
            int start = starts[rows[i] - firstRow] + Integer.BYTES;
            append(page.bytes, start, starts[rows[i] - firstRow + 1] - start);
        }
        return i;
    }

    private void spellCodes() {
        if (offsets.length == 0) {
            offsets = new int[capacity + 1];
            data = new byte
                    [(int) Math.min(
                            4 << 20,
                            (long) (capacity + capacity / 16) * expectedBytesAValue + Memory.SHORT_COPY_BYTES)];
        }
        int[] wordOffsets = words.offsets();
        while (spelled < added) {
            int code = codes[spelled];
            append(words.data(), wordOffsets[code], wordOffsets[code + 1] - wordOffsets[code]);
        }
    }

    private void append(byte[] bytes, int start, int length) {
        int used = makeRoom(length);
        Memory.append(bytes, start, data, used, length);
        offsets[++spelled] = used + length;
    }

    /** Returns where the next value goes. */
    private int makeRoom(int length) {
        int used = offsets[spelled];
        if (length > data.length - used - Memory.SHORT_COPY_BYTES) {
            data = Arrays.copyOf(data, Workspace.affordable((long) used + length + used / 2 + Memory.SHORT_COPY_BYTES));
        }
        return used;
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
