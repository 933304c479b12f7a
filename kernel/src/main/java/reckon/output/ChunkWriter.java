package reckon.output;

import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import reckon.columns.ByteOutput;
import reckon.columns.Divisor;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.columns.WordTable;

/** Encodes one column of a row group as one compressed page, after a page for its dictionary if that pays. */
final class ChunkWriter {
    private static final int DATA_PAGE = 0;
    private static final int DICTIONARY_PAGE = 2;
    /** Longer values would swell the footer. */
    private static final int MOST_RANGE_BYTES = 256;

    private static final int MOST_DELTA_BITS = 56;

    /** Differences that are all multiples of this waste so many bits that zstd is worth its time. */
    private static final long LEAST_WASTEFUL_DIVISOR = 1 << 16;

    private final Compressor snappy = SnappyCompressor.create();
    private final Compressor zstd = ZstdCompressor.create();
    private final ByteOutput page = new ByteOutput();
    private final ByteOutput levels = new ByteOutput();
    private final ByteOutput stored = new ByteOutput();
    private byte[] compressed = new byte[0];
    private long plainBytes;
    private int dictionaryBytes;
    private boolean usesZstd;
    private Chunk.@Nullable Range range;

    /** The pages of the last chunk. */
    ByteOutput stored() {
        return stored;
    }

    /** @param offset where in the file its pages will lie */
    Chunk write(String name, StoredType type, Vector vector, int rows, long offset) {
        stored.clear();
        plainBytes = 0;
        dictionaryBytes = 0;
        usesZstd = false;
        range = null;
        boolean[] nulls = vector.nulls();
        int[] present = nulls == null
                ? null
                : IntStream.range(0, rows).filter(row -> !nulls[row]).toArray();
        int count = present == null ? rows : present.length;
        writeLevels(nulls, rows);
        int encoding = count == 0
                ? Encodings.PLAIN
                : writeValues(type, present == null ? vector : Vectors.gather(vector, present, count), count);
        store(
                page,
                DATA_PAGE,
                header -> header.struct(
                        5,
                        data -> data.int32(1, rows)
                                .int32(2, encoding)
                                .int32(3, Encodings.RLE)
                                .int32(4, Encodings.RLE)));
        return new Chunk(
                name,
                type,
                encoding,
                usesZstd,
                rows,
                rows - count,
                range,
                offset,
                offset + dictionaryBytes,
                stored.size(),
                plainBytes);
    }

    private void writeLevels(boolean @Nullable [] nulls, int rows) {
        levels.clear();
        if (nulls == null) {
            Encodings.repeat(1, rows, 1, levels);
        } else {
            Encodings.runs(row -> nulls[row] ? 0 : 1, rows, 1, levels);
        }
        page.clear();
        page.fixed(levels.size(), Integer.BYTES).append(levels.array(), 0, levels.size());
    }

    /** Returns the encoding that it chose. */
    private int writeValues(StoredType type, Vector values, int count) {
        switch (type.physical()) {
            case INT32, INT64 -> {
                return writeIntegers(longs(values), count, type.physical() == StoredType.Physical.INT32 ? 4 : 8);
            }
            case BYTE_ARRAY -> {
                return writeStrings(values, count);
            }
            case BOOLEAN -> Encodings.booleans(longs(values), count, page);
            case FLOAT -> Encodings.floats(longs(values), count, page);
            case DOUBLE -> Encodings.fixed(longs(values), count, Double.BYTES, page);
            case FIXED_LEN_BYTE_ARRAY -> Encodings.wideDecimals((Vector.Wides) values, count, page);
            case INT96 -> throw new IllegalArgumentException("INT96 is never written");
        }
        return Encodings.PLAIN;
    }

    private static long[] longs(Vector vector) {
        return ((Vector.Longs) vector).values();
    }

    private int writeIntegers(long[] values, int count, int bytes) {
        long lowest = values[0];
        long highest = values[0];
        for (int i = 1; i < count; i++) {
            lowest = Math.min(lowest, values[i]);
            highest = Math.max(highest, values[i]);
        }
        range = new Chunk.Range(
                new ByteOutput().fixed(lowest, bytes).copy(),
                new ByteOutput().fixed(highest, bytes).copy());
        // Readers have differed on deltas that overflow, and values spread so far would not shrink anyway.
        if (Encodings.bitsOf(highest - lowest) + 2 > Math.min(8 * bytes, MOST_DELTA_BITS)) {
            Encodings.fixed(values, count, bytes, page);
            return Encodings.PLAIN;
        }
        // Such as microseconds that are whole seconds.
        usesZstd = Divisor.common(values, 0, count, lowest).value() >= LEAST_WASTEFUL_DIVISOR;
        Encodings.deltas(values, count, usesZstd, page);
        return Encodings.DELTA_BINARY_PACKED;
    }

    private int writeStrings(Vector strings, int count) {
        WordTable table = new WordTable();
        int[] codes = intern(strings, count, table);
        if (codes == null) {
            Vector.Bytes plain = Vectors.plain(strings, count);
            range = rangeOf(plain, count);
            Encodings.strings(plain, count, page);
            return Encodings.PLAIN;
        }
        range = rangeOf(table.words(), table.size());
        ByteOutput words = new ByteOutput();
        Encodings.strings(table.words(), table.size(), words);
        store(
                words,
                DICTIONARY_PAGE,
                header -> header.struct(
                        7, dictionary -> dictionary.int32(1, table.size()).int32(2, Encodings.PLAIN)));
        dictionaryBytes = stored.size();
        int bits = Math.max(1, Encodings.bitsOf(table.size() - 1));
        Encodings.runs(row -> codes[row], count, bits, page.fixed(bits, 1));
        return Encodings.RLE_DICTIONARY;
    }

    /** Gives up once the words are too many to be worth a dictionary. */
    private static int @Nullable [] intern(Vector strings, int count, WordTable table) {
        int[] codes = new int[count];
        int mostWords = count / 8;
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

    private void store(ByteOutput content, int pageType, Consumer<ThriftOutput> details) {
        Compressor codec = usesZstd ? zstd : snappy;
        int room = codec.maxCompressedLength(content.size());
        compressed = compressed.length < room ? new byte[room] : compressed;
        int length = codec.compress(content.array(), 0, content.size(), compressed, 0, compressed.length);
        CRC32 checksum = new CRC32();
        checksum.update(compressed, 0, length);
        int start = stored.size();
        ThriftOutput.write(
                stored,
                header -> details.accept(header.int32(1, pageType)
                        .int32(2, content.size())
                        .int32(3, length)
                        .int32(4, (int) checksum.getValue())));
        plainBytes += stored.size() - start + content.size();
        stored.append(compressed, 0, length);
    }
}
