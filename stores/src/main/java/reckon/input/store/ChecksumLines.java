package reckon.input.store;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.plan.ExpectedFile;

/** Reads a file of checksums to its end, however long it is. */
final class ChecksumLines {
    /** Wherever the tool puts it: alone, before the file's name, or after it. */
    private static final Pattern DIGITS = Pattern.compile("(?<![^\\s=])\\\\?(\\p{XDigit}{32,})(?!\\S)");

    /** The lines that {@code sha256sum -c} takes, and those with a size before the digits. */
    private static final List<Pattern> FORMS = List.of(
            Pattern.compile("\\h*\\\\?(?<sum>\\p{XDigit}{32,}+)\\h[ *]?(?<name>.*\\S.*)"),
            Pattern.compile("\\h*\\\\?[\\w-]+ ?\\((?<name>.+)\\) ?= ?(?<sum>\\p{XDigit}{32,})\\h*"),
            Pattern.compile("\\h*\\d+\\h+(?<sum>\\p{XDigit}{32,}+)\\h[ *]?(?<name>.*\\S.*)"));

    /** A line that has a checksum, or is the start of one. Any other is a title, a comment or a signature. */
    private static final Pattern MEANT = Pattern.compile("^(?!\\h*[#;]).*?\\p{XDigit}{32}|^\\p{XDigit}{8,}$");

    private static final int PIECE_BYTES = 4 << 20;

    /** No path is nearly as long. */
    private static final int LONGEST_LINE = 16 << 10;

    /** @param name as the sender spells it, or empty if the line names no file */
    record Line(String checksum, String name) {}

    private final OpenFile file;
    private final boolean isOfOneFile;
    private final Consumer<Line> onLine;
    private final IntConsumer onUnclear;
    private int number;

    /**
     * @param isOfOneFile whether its own name says which file it is for, so that the names in it are passed over
     * @param onUnclear gets the number of each line that seems to hold a checksum, but cannot be read
     */
    ChecksumLines(OpenFile file, boolean isOfOneFile, Consumer<Line> onLine, IntConsumer onUnclear) {
        this.file = file;
        this.isOfOneFile = isOfOneFile;
        this.onLine = onLine;
        this.onUnclear = onUnclear;
    }

    void read() {
        char[] buffer = new char[Math.clamp(file.size(), 1, LONGEST_LINE)];
        StringBuilder line = new StringBuilder();
        try (Reader text = text()) {
            for (int length = text.read(buffer); length >= 0; length = text.read(buffer)) {
                for (int at = 0; at < length; at++) {
                    char letter = buffer[at];
                    if (letter == '\n' || letter == '\r') {
                        take(line);
                        number += letter == '\n' ? 1 : 0;
                    } else if (letter != '\0' && letter != '\uFEFF' && line.length() < LONGEST_LINE) {
                        line.append(letter);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        take(line);
        file.checkUnchanged();
    }

    private void take(StringBuilder gathered) {
        String line = gathered.toString();
        gathered.setLength(0);
        if (line.length() == LONGEST_LINE || !(isOfOneFile ? takeDigits(line) : takeNamed(line))) {
            onUnclear.accept(number + 1);
        }
    }

    private boolean takeDigits(String line) {
        Matcher digits = DIGITS.matcher(line);
        return line.startsWith("#") || !digits.find() || give(digits.group(1), "");
    }

    private boolean takeNamed(String line) {
        for (Pattern form : FORMS) {
            Matcher parts = form.matcher(line);
            if (parts.matches()) {
                // A backslash before the line says that the name's own are doubled. A dash is the standard input.
                String name = line.startsWith("\\") ? parts.group("name").replace("\\\\", "\\") : parts.group("name");
                return give(parts.group("sum"), name.equals("-") ? "" : name);
            }
        }
        return ExpectedFile.isChecksum(line.strip())
                ? give(line.strip(), "")
                : !MEANT.matcher(line).find();
    }

    private boolean give(String digits, String name) {
        boolean isChecksum = ExpectedFile.isChecksum(digits);
        if (isChecksum) {
            onLine.accept(new Line(digits.toLowerCase(Locale.ROOT), name));
        }
        return isChecksum;
    }

    /** PowerShell writes UTF-16. */
    private Reader text() {
        ByteBuffer first = pieceAt(0);
        boolean isWide = first.remaining() > 1 && (first.getChar(0) == '\uFEFF' || first.getChar(0) == '\uFFFE');
        InputStream bytes = new InputStream() {
            private ByteBuffer piece = first;
            private long end = first.remaining();

            @Override
            public int read() {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                if (!piece.hasRemaining()) {
                    piece = pieceAt(end);
                    end += piece.remaining();
                }
                int count = Math.min(length, piece.remaining());
                piece.get(target, offset, count);
                return count == 0 && length > 0 ? -1 : count;
            }
        };
        return new InputStreamReader(bytes, isWide ? UTF_16 : UTF_8);
    }

    private ByteBuffer pieceAt(long start) {
        int bytes = (int) Math.min(PIECE_BYTES, file.size() - start);
        return ByteBuffer.wrap(bytes == 0 ? new byte[0] : file.read(start, bytes));
    }
}
