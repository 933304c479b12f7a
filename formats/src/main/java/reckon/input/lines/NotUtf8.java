package reckon.input.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.regex.Pattern;
import org.apache.commons.io.input.ObservableInputStream;
import reckon.plan.ReckonException;

/**
 * Watches the bytes of a file in a named encoding, and fails if they are UTF-8: all of them, or one field, as where two
 * exports were joined. Most encodings take any bytes, and would make {@code KÃ¶ln} of {@code Köln}.
 */
final class NotUtf8 extends ObservableInputStream.Observer {
    /** Other letters arise by chance: the end of {@code „Fuß“} in Windows-1252 is UTF-8 too. */
    private static final Pattern TELLING = Pattern.compile("[\u00a0-\u017f\u2000-\u2122\ufeff]|[^\\p{ASCII}]{2}");

    /** Phonetic and rare letters, which by themselves are rather two capitals, as in SPÓŁKA and CAFÉ’S. */
    private static final Pattern BY_CHANCE = Pattern.compile(
            "(?:\\p{ASCII}|[\\u0250-\\u02af\\u0340-\\u036f\\u0460-\\u05cf\\u0670-\\u07ff&&[^\\u0259]])*+");

    private static final int MAX_FIELD_BYTES = 1 << 16;

    private final Charset named;
    private final boolean byFields;
    /** The start of the current field, from its first byte beyond ASCII. */
    private final ByteArrayOutputStream field = new ByteArrayOutputStream();

    private long line = 1;
    private boolean anyUtf8;
    private boolean anyOther;

    private NotUtf8(Charset named) {
        this.named = named;
        byFields = named.canEncode() && named.newEncoder().maxBytesPerChar() == 1;
    }

    static InputStream watching(InputStream bytes, Charset named) {
        return new ObservableInputStream(bytes, new NotUtf8(named));
    }

    @Override
    public void data(byte[] bytes, int offset, int length) {
        boolean open = field.size() > 0;
        for (int at = offset; at < offset + length; at++) {
            byte letter = bytes[at];
            if (open && ",;|\t\r\n".indexOf(letter) >= 0) {
                endField();
                open = false;
            } else if ((open || letter < 0) && field.size() < MAX_FIELD_BYTES) {
                field.write(letter);
                open = true;
            }
            line += letter == '\n' ? 1 : 0;
        }
    }

    @Override
    public void data(int letter) {
        data(new byte[] {(byte) letter}, 0, 1);
    }

    private void endField() {
        String text = field.toString(UTF_8);
        field.reset();
        anyOther |= text.contains("\ufffd");
        if (!text.isEmpty() && !text.contains("\ufffd")) {
            anyUtf8 |= !(byFields && BY_CHANCE.matcher(text).matches());
            if (byFields && TELLING.matcher(text).find()) {
                throw failure("line " + line + ": " + TextFile.shown(text));
            }
        }
    }

    @Override
    public void finished() {
        endField();
        if (anyUtf8 && !anyOther) {
            throw failure("its text");
        }
    }

    private ReckonException failure(String what) {
        return new ReckonException(
                DATA,
                what + " is UTF-8, not " + named + ". Save the whole file in one encoding. If that is UTF-8, leave out"
                        + " the option encoding, or give the file a byte-order mark.");
    }
}
