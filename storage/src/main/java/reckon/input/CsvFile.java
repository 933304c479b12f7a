package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPInputStream;
import reckon.parquet.ByteRange;
import reckon.plan.ReckonException;

/** The text of a CSV file, compressed or not. */
final class CsvFile {
    private static final int GZIP_BUFFER_BYTES = 16 << 10;
    private static final int READ_AHEAD_BYTES = 8 << 20;

    private final OpenFile file;
    private final String compression;

    /**
     * The start of some text.
     *
     * @param share an estimate of how much of the text it is; exactly 1 if it is all
     */
    record Head(byte[] text, double share) {
        /** Without a last record that was cut short. */
        byte[] wholeRecords() {
            int end = share == 1 ? text.length : 0;
            boolean quoted = false;
            for (int i = 0; i < text.length && share < 1; i++) {
                quoted ^= text[i] == '"';
                end = (text[i] == '\n' || text[i] == '\r') && !quoted ? i + 1 : end;
            }
            // A line break of UTF-16 ends in a zero.
            return Arrays.copyOf(text, end == 0 ? text.length : end < text.length && text[end] == 0 ? end + 1 : end);
        }
    }

    CsvFile(OpenFile file) {
        this.file = file;
        String magic = HexFormat.of().formatHex(file.read(0, (int) Math.min(4, file.size())));
        compression = magic.startsWith("1f8b") ? "gzip" : magic.equals("28b52ffd") ? "zstd" : "none";
    }

    /** As DuckDB names it. */
    String compression() {
        return compression;
    }

    boolean isCompressed() {
        return !compression.equals("none");
    }

    Head head(long start, int maxBytes) {
        StoredBytes stored = new StoredBytes(new ByteRange(start, file.size()), false);
        try (Text text = new Text(stored)) {
            byte[] bytes = new byte[isCompressed() ? maxBytes : (int) Math.min(maxBytes, file.size() - start + 1)];
            int length = text.fill(bytes, 0);
            double share = Math.min(0.999, (stored.position - start) / (double) Math.max(1, file.size() - start));
            return new Head(Arrays.copyOf(bytes, length), length < bytes.length ? 1 : share);
        }
    }

    /** A compressed file can be read only whole. */
    Text text(ByteRange range) {
        return new Text(new StoredBytes(range, true));
    }

    /** The line, from 1, in which a byte of the text lies. It reads all before it, so it is for error messages. */
    long lineAt(long offset) {
        long line = 1;
        byte[] buffer = new byte[1 << 20];
        try (Text text = text(new ByteRange(0, file.size()))) {
            for (long left = offset; left > 0; left -= buffer.length) {
                for (long i = Math.min(left, text.fill(buffer, 0)) - 1; i >= 0; i--) {
                    line += buffer[(int) i] == '\n' ? 1 : 0;
                }
            }
        }
        return line;
    }

    /** The store's own failures are unchecked, so a checked one here comes from the decompressor. */
    final class Text implements AutoCloseable {
        private final InputStream stream;

        private Text(InputStream stored) {
            try {
                stream = switch (compression) {
                    case "gzip" -> new GZIPInputStream(stored, GZIP_BUFFER_BYTES);
                    case "zstd" -> new ZstdInputStream(stored);
                    default -> stored;
                };
            } catch (IOException e) {
                throw damaged(e);
            }
        }

        int fill(byte[] target, int offset) {
            return fill(target, offset, target.length);
        }

        /** Returns where the new bytes end, which is before {@code end} only at the end of the text. */
        int fill(byte[] target, int offset, int end) {
            try {
                return offset + stream.readNBytes(target, offset, end - offset);
            } catch (IOException | MalformedInputException e) {
                throw damaged(e);
            }
        }

        private ReckonException damaged(Exception e) {
            return new ReckonException(
                    DATA, "its " + compression + " data is damaged or cut short: " + e.getMessage(), e);
        }

        @Override
        public void close() {
            try {
                stream.close();
            } catch (IOException e) {
                throw damaged(e);
            }
        }
    }

    private final class StoredBytes extends InputStream {
        private final long end;
        private long position;
        private long expected;

        StoredBytes(ByteRange range, boolean readAhead) {
            position = range.start();
            end = range.end();
            expected = readAhead ? position : end;
            expectMore();
        }

        private void expectMore() {
            if (expected < end && expected - position < READ_AHEAD_BYTES) {
                ByteRange next = new ByteRange(expected, Math.min(end, expected + READ_AHEAD_BYTES));
                file.expect(List.of(next));
                expected = next.end();
            }
        }

        @Override
        public int read(byte[] target, int offset, int maxLength) {
            if (position == end) {
                return -1;
            }
            expectMore();
            int length = (int) Math.min(maxLength, end - position);
            file.read(position, ByteBuffer.wrap(target, offset, length));
            position += length;
            return length;
        }

        @Override
        public int read() {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
        }

        /** Gzip asks, to learn whether another member follows. */
        @Override
        public int available() {
            return (int) Math.min(Integer.MAX_VALUE, end - position);
        }
    }
}
