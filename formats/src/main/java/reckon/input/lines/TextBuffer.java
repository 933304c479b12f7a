package reckon.input.lines;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A stretch of a file's text. If it is the last, it ends in a line feed. */
public final class TextBuffer {
    private static final int BYTES = 512 << 10;

    /** Many bytes are looked at together, so the array is longer than the text by this much. */
    private static final int PADDING = Long.SIZE;

    /** Windows leaves it after files that {@code copy} has joined. */
    private static final byte END_OF_FILE = 0x1a;

    private final TextFile.@Nullable Text source;
    private boolean last;

    public byte[] bytes;
    /** Where the buffer starts in the text. */
    public long offset;

    public int position;
    public int filled;

    /** @param sizeHint keeps the buffer of a small file small */
    public TextBuffer(TextFile.Text source, long offset, long sizeHint) {
        this.source = source;
        this.offset = offset;
        bytes = new byte[(int) Math.min(BYTES, sizeHint + 2) + PADDING];
    }

    /** Only the start of a text, from a position on. A record that goes on beyond it is left out. */
    public TextBuffer(TextFile.Head head, int position) {
        source = null;
        filled = head.text().length;
        bytes = Arrays.copyOf(head.text(), filled + 1 + PADDING);
        if (head.isWhole()) {
            end();
        }
        this.position = Math.min(position, filled);
    }

    public boolean isLast() {
        return last;
    }

    /** Keeps what follows the position, and reads more. Returns false if there is no more. */
    public boolean refill() {
        if (source == null || last) {
            return false;
        }
        int kept = filled - position;
        byte[] target = kept > (bytes.length - PADDING) / 2 ? new byte[bytes.length * 2] : bytes;
        System.arraycopy(bytes, position, target, 0, kept);
        bytes = target;
        offset += position;
        position = 0;
        int capacity = bytes.length - PADDING;
        filled = source.fill(bytes, kept, capacity);
        if (filled < capacity) {
            end();
        }
        return true;
    }

    private void end() {
        last = true;
        filled -= filled > position && bytes[filled - 1] == END_OF_FILE ? 1 : 0;
        if (filled > 0 && bytes[filled - 1] != '\n') {
            bytes[filled++] = '\n';
        }
    }
}
