package reckon.output;

import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdNativeCompressor;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import reckon.columns.ByteOutput;
import reckon.parquet.HeaderChecksums;
import reckon.parquet.NativeCodecs;

/** The pages of one column of one row group: a dictionary, if it has one, and then its values. */
final class ChunkPages {
    private static final int DATA_PAGE = 0;
    private static final int DICTIONARY_PAGE = 2;

    private static final ThreadLocal<WeakReference<ChunkPages>> KEPT =
            ThreadLocal.withInitial(() -> new WeakReference<>(null));

    static {
        NativeCodecs.load();
    }

    /** The contents, before they are compressed. */
    final ByteOutput words = new ByteOutput();

    final ByteOutput data = new ByteOutput();

    /** None without a dictionary. */
    int wordCount;

    /** Whether the data repeats in pieces of a few bytes, which only a slower level of zstd finds. */
    boolean hasShortRepeats;

    private final Compressor thorough = ZstdCompressor.create();
    /** The compressor in Java has only one level. */
    private final Compressor quick = ZstdNativeCompressor.isEnabled() ? new ZstdNativeCompressor(1) : thorough;

    private final ByteOutput stored = new ByteOutput();
    private byte[] compressed = new byte[0];
    private int dictionaryBytes;
    private long plainBytes;
    private final List<String> headerChecksums = new ArrayList<>();

    /** The thread writes one chunk at a time. A task has only a few, and new buffers would outlive it in the heap. */
    static ChunkPages ofThisThread() {
        ChunkPages pages = KEPT.get().get();
        if (pages == null) {
            pages = new ChunkPages();
            KEPT.set(new WeakReference<>(pages));
        }
        return pages;
    }

    void clear() {
        words.clear();
        data.clear();
        wordCount = 0;
        hasShortRepeats = false;
        stored.clear();
        headerChecksums.clear();
        plainBytes = 0;
        dictionaryBytes = 0;
    }

    /** Makes a page of the data, which is then empty. A chunk with a dictionary has only one. */
    void compress(int rows, int encoding) {
        if (wordCount > 0) {
            store(
                    words,
                    quick,
                    DICTIONARY_PAGE,
                    header -> header.struct(
                            7, dictionary -> dictionary.int32(1, wordCount).int32(2, Encodings.PLAIN)));
            dictionaryBytes = stored.size();
        }
        store(
                data,
                hasShortRepeats ? thorough : quick,
                DATA_PAGE,
                header -> header.struct(
                        5,
                        page -> page.int32(1, rows)
                                .int32(2, encoding)
                                .int32(3, Encodings.RLE)
                                .int32(4, Encodings.RLE)));
        data.clear();
    }

    /** The pages as they go into the file. */
    ByteOutput stored() {
        return stored;
    }

    /** As stored. */
    int dictionaryBytes() {
        return dictionaryBytes;
    }

    HeaderChecksums headerChecksums() {
        return new HeaderChecksums(List.copyOf(headerChecksums));
    }

    long plainBytes() {
        return plainBytes;
    }

    private void store(ByteOutput content, Compressor codec, int pageType, Consumer<ThriftOutput> details) {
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
        headerChecksums.add(HeaderChecksums.of(stored.array(), start, stored.size() - start));
        stored.append(compressed, 0, length);
    }
}
