package reckon.task;

import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.lz4.Lz4Compressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import reckon.columns.Pages;
import reckon.columns.Scratch;
import reckon.parquet.NativeCodecs;

/**
 * Compresses a series of like pages on their way to the disk, for as long as that pays. An edge's stay so until their
 * reader's task takes them. Numbers and ids are packed already and leave a codec nothing to find, but free text halves.
 */
public final class PagePacker {
    /** No page begins so. The length of the plain page follows. */
    private static final int MARK = 0xFF4C5A34;

    private static final int HEAD_BYTES = 2 * Integer.BYTES;
    private static final double MOST_LEFT = 0.8;

    /** After a page that shrank too little, so many are not tried. */
    private static final int SKIPPED_PAGES = 31;

    static {
        NativeCodecs.load();
    }

    private final Compressor codec = Lz4Compressor.create();
    private int skipsLeft;

    public byte[] pack(byte[] page) {
        if (skipsLeft > 0) {
            skipsLeft--;
            return page;
        }
        try (Scratch scratch = Scratch.open()) {
            int room = codec.maxCompressedLength(page.length);
            byte[] packed = scratch.bytes(HEAD_BYTES + room);
            int length = HEAD_BYTES + codec.compress(page, 0, page.length, packed, HEAD_BYTES, room);
            if (length > MOST_LEFT * page.length) {
                skipsLeft = SKIPPED_PAGES;
                return page;
            }
            ByteBuffer.wrap(packed).putInt(MARK).putInt(page.length);
            return Arrays.copyOf(packed, length);
        }
    }

    /** Any page as it was before {@link #pack}. */
    public static byte[] unpack(byte[] stored) {
        return unpackToEnd(stored, byte[]::new);
    }

    /** The same in one of these arrays, which may be longer than was asked. Only {@link Pages} can read the result. */
    public static byte[] unpack(byte[] stored, IntFunction<byte[]> arrays) {
        return unpackToEnd(stored, length -> Pages.arrayFor(length, arrays));
    }

    private static byte[] unpackToEnd(byte[] stored, IntFunction<byte[]> arrays) {
        ByteBuffer head = ByteBuffer.wrap(stored);
        if (stored.length < HEAD_BYTES || head.getInt() != MARK) {
            return stored;
        }
        int length = head.getInt();
        byte[] array = arrays.apply(length);
        var _ = Lz4Decompressor.create()
                .decompress(stored, HEAD_BYTES, stored.length - HEAD_BYTES, array, array.length - length, length);
        return array;
    }
}
