package reckon.output;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.ByteOutput;
import reckon.columns.TextRefs;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.columns.WordTable;

/** Writes one column's chunk of each row group. */
final class ChunkWriter {
    /** Longer values would swell the footer. */
    private static final int MOST_RANGE_BYTES = 256;

    static final int LEAST_ROWS_A_WORD = 8;

    private final String name;
    private final StoredType type;
    private final int integerBytes;
    private final IntegerEncoder integers;
    private Chunk.@Nullable Range range;

    ChunkWriter(String name, StoredType type) {
        this.name = name;
        this.type = type;
        this.integerBytes = type.physical() == StoredType.Physical.INT32 ? Integer.BYTES : Long.BYTES;
        this.integers = new IntegerEncoder(integerBytes);
    }

    /** @param offset where in the file its pages will lie */
    Chunk write(Vector vector, int rows, ChunkPages pages, OutputStream out, long offset) throws IOException {
        range = null;
        boolean[] nulls = vector.nulls();
        int[] present = nulls == null
                ? null
                : IntStream.range(0, rows).filter(row -> !nulls[row]).toArray();
        int count = present == null ? rows : present.length;
        pages.clear();
        writeLevels(nulls, 0, rows, pages.data);
        int encoding = count == 0
                ? Encodings.PLAIN
                : writeValues(present == null ? vector : Vectors.gather(vector, present, count), count, pages);
        pages.compress(rows, encoding);
        return store(rows, count, encoding, pages, out, offset);
    }

    /** For texts that are not worth a dictionary, of which some are not NULL. */
    Chunk write(TextRefs texts, int rows, ChunkPages pages, OutputStream out, long offset) throws IOException {
        int[] present = LongTexts.present(texts, rows);
        pages.clear();
        for (int from = 0; from < rows; ) {
            int to = LongTexts.endOfPage(texts, from, rows);
            writeLevels(texts.nulls(), from, to, pages.data);
            LongTexts.write(texts, from, to, pages.data);
            pages.compress(to - from, Encodings.PLAIN);
            from = to;
        }
        range = rangeOf(LongTexts.extremes(texts, present), 2);
        return store(rows, present.length, Encodings.PLAIN, pages, out, offset);
    }

    private Chunk store(int rows, int count, int encoding, ChunkPages pages, OutputStream out, long offset)
            throws IOException {
        ByteOutput stored = pages.stored();
        out.write(stored.array(), 0, stored.size());
        return new Chunk(
                name,
                type,
                encoding,
                rows,
                rows - count,
                range,
                offset,
                offset + pages.dictionaryBytes(),
                stored.size(),
                pages.plainBytes(),
                pages.headerChecksums());
    }

    private static void writeLevels(boolean @Nullable [] nulls, int from, int to, ByteOutput page) {
        ByteOutput levels = new ByteOutput();
        if (nulls == null) {
            Encodings.repeat(1, to - from, 1, levels);
        } else {
            Encodings.runs(
                    IntStream.range(from, to).map(row -> nulls[row] ? 0 : 1).toArray(), 1, levels);
        }
        page.fixed(levels.size(), Integer.BYTES).append(levels.array(), 0, levels.size());
    }

    /** Returns the encoding that it chose. */
    private int writeValues(Vector values, int count, ChunkPages pages) {
        switch (type.physical()) {
            case INT32, INT64 -> {
                return writeIntegers(Integers.of(longs(values), count), pages);
            }
            case BYTE_ARRAY -> {
                return writeStrings(values, count, pages);
            }
            case BOOLEAN -> Encodings.booleans(longs(values), count, pages.data);
            case FLOAT -> Encodings.floats(longs(values), count, pages.data);
            case DOUBLE -> Encodings.fixed(longs(values), count, Double.BYTES, pages.data);
            case FIXED_LEN_BYTE_ARRAY -> Encodings.wideDecimals((Vector.Wides) values, count, pages.data);
            case INT96 -> throw new IllegalArgumentException("INT96 is never written");
        }
        return Encodings.PLAIN;
    }

    private static long[] longs(Vector vector) {
        return ((Vector.Longs) vector).values();
    }

    private int writeIntegers(Integers values, ChunkPages pages) {
        range = new Chunk.Range(
                new ByteOutput().fixed(values.lowest(), integerBytes).copy(),
                new ByteOutput().fixed(values.highest(), integerBytes).copy());
        return integers.encode(values, pages);
    }

    private int writeStrings(Vector strings, int count, ChunkPages pages) {
        WordTable table = new WordTable();
        int[] codes = intern(strings, count, table);
        if (codes == null) {
            Vector.Bytes plain = Vectors.plain(strings, count);
            range = rangeOf(plain, count);
            Encodings.strings(plain, count, pages.data);
            return Encodings.PLAIN;
        }
        range = rangeOf(table.words(), table.size());
        pages.wordCount = table.size();
        Encodings.strings(table.words(), table.size(), pages.words);
        Encodings.codes(codes, table.size(), pages.data);
        return Encodings.RLE_DICTIONARY;
    }

    /** Gives up once the words are too many to be worth a dictionary. */
    private static int @Nullable [] intern(Vector strings, int count, WordTable table) {
        int[] codes = new int[count];
        int mostWords = count / LEAST_ROWS_A_WORD;
        if (strings instanceof Vector.Dictionary dictionary) {
            int[] known = new int[dictionary.size()];
            Arrays.fill(known, -1);
            for (int row = 0; row < count; row++) {
                int code = dictionary.codes()[row];
                if (known[code] < 0) {
                    known[code] = table.codeOf(dictionary.words(), code);
                }
                codes[row] = known[code];
            }
        } else {
            for (int row = 0; row < count && table.size() <= mostWords; row++) {
                codes[row] = table.codeOf((Vector.Bytes) strings, row);
            }
        }
        return table.size() <= mostWords ? codes : null;
    }

    private static Chunk.@Nullable Range rangeOf(Vector.Bytes strings, int count) {
        int lowest = 0;
        int highest = 0;
        for (int row = 1; row < count; row++) {
            lowest = compare(strings, row, lowest) < 0 ? row : lowest;
            highest = compare(strings, row, highest) > 0 ? row : highest;
        }
        int[] offsets = strings.offsets();
        Chunk.Range range = new Chunk.Range(
                Arrays.copyOfRange(strings.data(), offsets[lowest], offsets[lowest + 1]),
                Arrays.copyOfRange(strings.data(), offsets[highest], offsets[highest + 1]));
        return Math.max(range.lowest().length, range.highest().length) > MOST_RANGE_BYTES ? null : range;
    }

    private static int compare(Vector.Bytes strings, int left, int right) {
        int[] at = strings.offsets();
        return Arrays.compareUnsigned(strings.data(), at[left], at[left + 1], strings.data(), at[right], at[right + 1]);
    }
}
