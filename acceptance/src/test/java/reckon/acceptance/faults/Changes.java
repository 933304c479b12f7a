package reckon.acceptance.faults;

import org.jspecify.annotations.Nullable;

/**
 * Records one reader's looks, leaving out those between the first and the last that found the same thing. Those two
 * bound when it was so, which is all that the checks need.
 */
final class Changes {
    private final History history;
    private @Nullable Object found;
    private @Nullable Event held;

    Changes(History history) {
        this.history = history;
    }

    void add(Object nowFound, Event look) {
        if (nowFound.equals(found)) {
            held = look;
        } else {
            flush();
            history.add(look);
            found = nowFound;
        }
    }

    void flush() {
        if (held != null) {
            history.add(held);
        }
        held = null;
        found = null;
    }
}
