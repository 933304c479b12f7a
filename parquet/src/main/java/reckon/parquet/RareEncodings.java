package reckon.parquet;

import java.util.Arrays;

/** Rewrites a page of a delta or byte-stream encoding as PLAIN. None of them allows access at single rows anyway. */
final class RareEncodings {
    private RareEncodings() {}

    /** @param width the bytes of a value, or 0 if each has its own length */
    static ByteCursor toPlain(int encoding, ByteCursor page, int count, int width) {
        if (count == 0) {
            return page;
        }
        var _ = Workspace.affordable((long) count * Long.BYTES);
        return switch (encoding) {
            case PageHeader.DELTA_BINARY_PACKED -> integers(deltas(page, count), width);
            case PageHeader.DELTA_LENGTH_BYTE_ARRAY -> byteArrays(new long[count], page, width);
            case PageHeader.DELTA_BYTE_ARRAY -> byteArrays(deltas(page, count), page, width);
            case PageHeader.BYTE_STREAM_SPLIT -> joinStreams(page, count, width);
            default -> throw new MalformedParquetException("a page has the unsupported encoding " + encoding);
        };
    }

    private static ByteCursor allocate(long bytes) {
        return new ByteCursor(new byte[Workspace.affordable(bytes + ByteCursor.PADDING)], 0, (int) bytes);
    }

    private static ByteCursor integers(long[] values, int width) {
        ByteCursor plain = allocate((long) values.length * width);
        for (int i = 0; i < values.length; i++) {
            // The upper half of a 32-bit value is overwritten by the next one.
            ByteCursor.putLong(plain.bytes, i * width, values[i]);
        }
        return plain;
    }

    /** Each value starts with {@code shared[i]} bytes of the one before it. */
    private static ByteCursor byteArrays(long[] shared, ByteCursor page, int width) {
        long[] suffixes = deltas(page, shared.length);
        int lengthBytes = width == 0 ? Integer.BYTES : 0;
        long total = 0;
        int previousLength = 0;
        for (int i = 0; i < shared.length; i++) {
            int length = Math.addExact((int) shared[i], (int) suffixes[i]);
            if ((int) (shared[i] | suffixes[i]) < 0
                    || (int) shared[i] > previousLength
                    || (width > 0 && length != width)) {
                throw new MalformedParquetException("a delta-encoded value has an impossible length");
            }
            total += (long) lengthBytes + length;
            previousLength = length;
        }
        ByteCursor plain = allocate(total);
        for (int i = 0, at = 0, previous = 0; i < shared.length; i++) {
            int prefix = (int) shared[i];
            int suffix = (int) suffixes[i];
            ByteCursor.putLong(plain.bytes, at, (long) prefix + suffix);
            at += lengthBytes;
            System.arraycopy(plain.bytes, previous, plain.bytes, at, prefix);
            System.arraycopy(page.bytes, page.take(suffix), plain.bytes, at + prefix, suffix);
            previous = at;
            at += prefix + suffix;
        }
        return plain;
    }

    private static ByteCursor joinStreams(ByteCursor page, int count, int width) {
        int start = page.take((long) count * width);
        ByteCursor plain = allocate((long) count * width);
        for (int stream = 0; stream < width; stream++) {
            for (int i = 0; i < count; i++) {
                plain.bytes[i * width + stream] = page.bytes[start + stream * count + i];
            }
        }
        return plain;
    }

    private static long[] deltas(ByteCursor page, int count) {
        int blockValues = Math.toIntExact(page.varint());
        int miniBlocks = Math.toIntExact(page.varint());
        if (page.varint() != count || miniBlocks < 1 || blockValues < miniBlocks || blockValues / miniBlocks % 8 != 0) {
            throw new MalformedParquetException("a delta-encoded page has an impossible header");
        }
        int miniBlockValues = blockValues / miniBlocks;
        long[] values = new long[count];
        values[0] = page.zigzag();
        for (int done = 1; done < count; ) {
            long least = page.zigzag();
            int widths = page.take(miniBlocks);
            for (int miniBlock = 0; miniBlock < miniBlocks && done < count; miniBlock++) {
                int bits = page.bytes[widths + miniBlock] & 0xff;
                int end = done + Math.min(miniBlockValues, count - done);
                Arrays.fill(values, done, end, least);
                addPacked(page.bytes, page.take((long) miniBlockValues / 8 * bits), bits, values, done, end);
                done = end;
            }
        }
        return values;
    }

    private static void addPacked(byte[] bytes, int start, int bits, long[] values, int from, int to) {
        if (bits > Long.SIZE) {
            throw new MalformedParquetException("a delta has " + bits + " bits");
        }
        long mask = bits == 0 ? 0 : -1L >>> (Long.SIZE - bits);
        for (int i = from; i < to; i++) {
            long bit = (long) (i - from) * bits;
            int at = start + (int) (bit >>> 3);
            int shift = (int) bit & 7;
            long delta =
                    (ByteCursor.longAt(bytes, at) >>> shift) | ((long) bytes[at + Long.BYTES] << 1 << (63 - shift));
            values[i] += values[i - 1] + (delta & mask);
        }
    }
}
