package reckon.transfer.deliver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Deals CSV rows out to files in one pass, by a first field that {@link #tagOf} has made, and leaves that field out. */
final class SplitFiles extends OutputStream {
    private static final int MOST_FILES = 10_000;
    private static final int HELD_BYTES = 32 << 20;

    private final String column;
    private final byte[] header;
    private final Function<@Nullable String, Path> fileOfValue;
    private final Map<String, Path> files = new HashMap<>();
    private final Map<Path, ByteArrayOutputStream> held = new HashMap<>();
    private final StringBuilder tag = new StringBuilder();
    private long heldBytes;
    private boolean quoted;

    /** Null while a row's tag is read. */
    private @Nullable ByteArrayOutputStream row;

    SplitFiles(String column, byte[] header, Function<@Nullable String, Path> fileOfValue) {
        this.column = column;
        this.header = header;
        this.fileOfValue = fileOfValue;
    }

    /** SQL for a field that never needs quotes, and is empty for a NULL. */
    static String tagOf(String column) {
        return "'x' || hex(encode(CAST(" + column + " AS VARCHAR)))";
    }

    @Override
    public void write(int next) throws IOException {
        write(new byte[] {(byte) next}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        int start = offset;
        for (int at = offset; at < offset + length; at++) {
            byte next = bytes[at];
            if (row == null && next != ',') {
                tag.append((char) next);
            } else if (row == null) {
                row = rowsOf(tag.toString());
                tag.setLength(0);
                start = at + 1;
            } else if (next == '"') {
                quoted = !quoted;
            } else if (next == '\n' && !quoted) {
                row.write(bytes, start, at + 1 - start);
                row = null;
            }
        }
        if (row != null) {
            row.write(bytes, start, offset + length - start);
        }
        heldBytes += length;
    }

    private ByteArrayOutputStream rowsOf(String tagged) throws IOException {
        if (heldBytes > HELD_BYTES) {
            store();
        }
        Path file = files.get(tagged);
        if (file == null) {
            if (files.size() == MOST_FILES) {
                throw new IOException("%s has more than %d values, which is too many files. Split by another column."
                        .formatted(column, MOST_FILES));
            }
            String value = tagged.isEmpty() ? null : new String(HexFormat.of().parseHex(tagged.substring(1)), UTF_8);
            file = Files.write(fileOfValue.apply(value), header);
            files.put(tagged, file);
        }
        return held.computeIfAbsent(file, _ -> new ByteArrayOutputStream());
    }

    private void store() throws IOException {
        for (var rows : held.entrySet()) {
            Files.write(rows.getKey(), rows.getValue().toByteArray(), APPEND);
        }
        held.clear();
        heldBytes = 0;
    }

    @Override
    public void close() throws IOException {
        store();
    }
}
