package reckon.input.lines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ReaderInputStream;
import org.jspecify.annotations.Nullable;
import reckon.input.store.OpenFile;
import reckon.parquet.ByteRange;
import reckon.plan.ReckonException;

/** The text of a file as UTF-8, whatever its compression and encoding. */
public final class TextFile {
    public static final int MARK_BYTES = 3;
    public static final String NOT_UTF_8 = " is not UTF-8. Give the file's encoding, as in encoding = 'windows-1252'";

    private static final int MAX_SHOWN_CHARACTERS = 80;
    private static final int BUFFER_BYTES = 32 << 10;

    private final OpenFile file;
    private final String compression;
    private final Charset charset;

    /**
     * The start of some text.
     *
     * @param share an estimate of how much of the text it is; exactly 1 if it is all
     */
    public record Head(byte[] text, double share) {
        public boolean isWhole() {
            return share == 1;
        }

        public long lineAt(long offset, byte lineEnd) {
            return 1 + lineEnds(text, (int) offset, lineEnd);
        }
    }

    /** @param encoding holds unless the file has a byte-order mark */
    public TextFile(OpenFile file, String encoding) {
        this.file = file;

        String start = HexFormat.of().formatHex(file.read(0, (int) Math.min(4, file.size())));
        compression = start.startsWith("1f8b") ? "gzip" : start.matches("28b52ffd|5.2a4d18") ? "zstd" : "";
        if (!compression.isEmpty()) {
            try (Text text = new Text(storedFrom(0), UTF_8)) {
                byte[] bytes = new byte[MARK_BYTES];
                start = HexFormat.of().formatHex(bytes, 0, text.fill(bytes, 0, MARK_BYTES));
            }
        }
        charset = start.startsWith("efbbbf")
                ? UTF_8
                : start.startsWith("fffe") ? UTF_16LE : start.startsWith("feff") ? UTF_16BE : Charset.forName(encoding);
    }

    /** As in browsers, Latin-1 means Windows-1252, which has letters where that has only control codes. */
    public static Charset charsetNamed(String name) {
        try {
            Charset named = Charset.forName(name.replaceFirst("(?i)^latin[-_]", "latin"));
            return named.equals(ISO_8859_1) ? Charset.forName("windows-1252") : named.equals(UTF_16) ? UTF_16LE : named;
        } catch (IllegalArgumentException e) {
            throw new ReckonException(
                    USAGE, "There is no encoding '" + name + "'. Usual ones are utf-8, utf-16 and windows-1252.", e);
        }
    }

    /** A text from a file, for a message. */
    public static String shown(String text) {
        String start = text.length() > MAX_SHOWN_CHARACTERS ? text.substring(0, MAX_SHOWN_CHARACTERS) + "..." : text;
        return "'" + start.replaceAll("[\\p{Cc}\\p{Cs}&&[^\t]]", " ") + "'";
    }

    public static boolean isMarked(byte[] text, int at) {
        return Arrays.equals(text, at, at + MARK_BYTES, "\ufeff".getBytes(UTF_8), 0, MARK_BYTES);
    }

    /** Whether its bytes are its text. If not, it can be read only from its start. */
    public boolean isPlain() {
        return compression.isEmpty() && charset.equals(UTF_8);
    }

    public long size() {
        return file.size();
    }

    public Head head(long start, int maxBytes) {
        StoredBytes stored = storedFrom(start);
        try (Text text = new Text(stored, charset)) {
            byte[] bytes = new byte[isPlain() ? (int) Math.min(maxBytes, file.size() - start + 1) : maxBytes];
            int length = text.fill(bytes, 0, bytes.length);
            double share = Math.min(0.999, (stored.position() - start) / (double) Math.max(1, file.size() - start));
            return new Head(Arrays.copyOf(bytes, length), length < bytes.length ? 1 : share);
        }
    }

    public Text text(ByteRange range) {
        return new Text(new StoredBytes(file, range, true), charset);
    }

    /** From the start, without disturbing what a scan has asked the store for. */
    public Text again() {
        return new Text(storedFrom(0), charset);
    }

    /** In its own encoding. */
    Text unpacked(boolean readAhead) {
        return new Text(new StoredBytes(file, new ByteRange(0, file.size()), readAhead), UTF_8);
    }

    private StoredBytes storedFrom(long start) {
        return new StoredBytes(file, new ByteRange(start, file.size()), false);
    }

    /** The JDK's reader ends without a word at anything that is not another member. */
    static InputStream inflating(InputStream stored) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(stored, BUFFER_BYTES))
                .setDecompressConcatenated(true)
                .get();
    }

    private static long lineEnds(byte[] text, int length, byte lineEnd) {
        return IntStream.range(0, length).filter(at -> text[at] == lineEnd).count();
    }

    public Lines lines(byte lineEnd) {
        return new Lines(lineEnd);
    }

    /** Counts lines by reading the text once more, so it costs nothing while all records are good. */
    public final class Lines implements AutoCloseable {
        private final byte lineEnd;
        private @Nullable Text text;
        private long position;
        private long line = 1;

        private Lines(byte lineEnd) {
            this.lineEnd = lineEnd;
        }

        /** The line, from 1, in which a byte of the text lies. Offsets must ascend. */
        public long at(long offset) {
            if (text == null) {
                text = again();
            }
            byte[] buffer = new byte[(int) Math.min(1 << 20, offset - position)];
            while (position < offset) {
                int length = (int) Math.min(buffer.length, offset - position);
                line += lineEnds(buffer, text.fill(buffer, 0, length), lineEnd);
                position += length;
            }
            return line;
        }

        @Override
        public void close() {
            if (text != null) {
                text.close();
            }
        }
    }

    /** The store's own failures are unchecked, so a checked one here comes from the decompressor. */
    public final class Text implements AutoCloseable {
        private final InputStream stream;

        private Text(StoredBytes stored, Charset encoding) {
            try {
                InputStream bytes = switch (compression) {
                    case "gzip" ->
                        stored.isWholeFile()
                                ? new WholeGzip(stored, file.size(), TextFile::inflating)
                                : inflating(stored);
                    // It overlooks a cut frame that comes in one read with the end of a whole one.
                    case "zstd" -> new ZstdInputStreamNoFinalizer(stored.withLastByteApart());
                    default -> stored;
                };
                stream = encoding.equals(UTF_8) ? bytes : transcoded(bytes, encoding);

            } catch (IOException e) {
                throw damaged(e);
            }
        }

        /** A byte that is no character becomes a zero, which the splitter reports with its line. */
        private static InputStream transcoded(InputStream bytes, Charset encoding) throws IOException {
            CharsetDecoder decoder = encoding.newDecoder()
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .onUnmappableCharacter(CodingErrorAction.REPLACE)
                    .replaceWith("\0");
            boolean wide = encoding.name().startsWith("UTF-");
            return ReaderInputStream.builder()
                    .setReader(new InputStreamReader(wide ? bytes : NotUtf8.watching(bytes, encoding), decoder))
                    .setCharset(UTF_8)
                    .get();
        }

        /** Returns where the new bytes end, which is before {@code end} only at the end of the text. */
        public int fill(byte[] target, int offset, int end) {
            try {
                return offset + stream.readNBytes(target, offset, end - offset);
            } catch (IOException e) {
                throw damaged(e);
            }
        }

        /** Returns how many bytes it passed. */
        public int skip(int count) {
            return fill(new byte[count], 0, count);
        }

        private ReckonException damaged(IOException e) {
            if (e instanceof ZstdIOException zstd && zstd.getErrorCode() == Zstd.errFrameParameterWindowTooLarge()) {
                return new ReckonException(
                        DATA, "its zstd data needs a window of over 128 MiB. Compress it with --long=27 at most.", e);
            }
            return new ReckonException(
                    DATA,
                    "its " + compression + " data is damaged, cut short or followed by something else"
                            + (e.getMessage() == null ? "." : ": " + e.getMessage()),
                    e);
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
}
