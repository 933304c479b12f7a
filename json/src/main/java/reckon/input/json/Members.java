package reckon.input.json;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Memory;
import reckon.input.format.Layout;
import reckon.plan.Lists;
import reckon.sql.Sql;

/**
 * Finds the values of some keys in objects, whatever the keys' case. Most writers keep one order, so it first compares the key
 * that came next the last time, and seldom has to look one up.
 */
final class Members {
    private static final int MAX_KNOWN_KEYS = 4096;
    private static final int MAX_KNOWN_BYTES = 256;

    private final List<String> names;
    private final List<String> lowered;
    private final Map<ByteBuffer, Key> known = new HashMap<>();
    private final Key start = new Key(new byte[1], -1);

    /** As it is written, from its first quote to its value. */
    private static final class Key {
        final int length;
        final int position;
        private final long[] words;
        private final long lastMask;

        @Nullable
        Key next;
        /** The one before that, as where a NULL is left out. */
        @Nullable
        Key otherNext;

        Key(byte[] written, int position) {
            this.position = position;
            length = written.length;
            words = new long[Math.ceilDiv(length, Long.BYTES)];
            byte[] padded = Arrays.copyOf(written, words.length * Long.BYTES);
            Arrays.setAll(words, i -> Memory.getLong(padded, i * Long.BYTES));
            lastMask = -1L >>> (-Byte.SIZE * length);
        }

        boolean standsAt(byte[] text, int at) {
            int last = words.length - 1;
            for (int i = 0; i < last; i++) {
                if (Memory.getLong(text, at + i * Long.BYTES) != words[i]) {
                    return false;
                }
            }
            return (Memory.getLong(text, at + last * Long.BYTES) & lastMask) == words[last];
        }
    }

    Members(List<String> names) {
        this.names = names;
        lowered = Lists.map(names, Layout::keyOf);
    }

    Spans[] newSpans(int capacity) {
        return Stream.generate(() -> new Spans(capacity)).limit(names.size()).toArray(Spans[]::new);
    }

    /** Checks the object that opens here, and returns where it ends. */
    int read(byte[] text, int opening, Spans[] values, int row) {
        int at = Grammar.spaces(text, opening + 1);
        Key key = start;
        while (text[at] != '}') {
            Key likely = key.next;
            key = likely != null && likely.standsAt(text, at) ? likely : after(key, text, at);
            int from = Grammar.spaces(text, at + key.length);
            int end = Grammar.value(text, from, 0);
            if (key.position >= 0) {
                if (values[key.position].has(row)) {
                    throw new Grammar.Malformed(
                            at, "it has the key " + Sql.identifier(names.get(key.position)) + " twice");
                }
                values[key.position].set(row, from, end);
            }
            at = text[end] == ',' && text[end + 1] == '"' ? end + 1 : Grammar.next(text, end, '}');
        }
        return at + 1;
    }

    private Key after(Key previous, byte[] text, int at) {
        Key other = previous.otherNext;
        if (other != null && other.standsAt(text, at)) {
            return other;
        }
        int end = Grammar.key(text, at);
        int value = Grammar.colon(text, end);
        Key key = known.get(ByteBuffer.wrap(text, at, value - at));
        if (key == null) {
            byte[] written = Arrays.copyOfRange(text, at, value);
            key = new Key(written, lowered.indexOf(Layout.keyOf(Grammar.textOf(text, at, end))));
            if (known.size() >= MAX_KNOWN_KEYS || written.length > MAX_KNOWN_BYTES) {
                return key;
            }
            known.put(ByteBuffer.wrap(written), key);
        }
        previous.otherNext = previous.next;
        previous.next = key;
        return key;
    }
}
