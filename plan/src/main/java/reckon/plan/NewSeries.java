package reckon.plan;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds the series that one run would create against the ledger's limits. Every run and every entry in the warehouse carries
 * all series. One that exists can always be drawn from.
 */
public final class NewSeries {
    public static final int MOST_IN_A_LEDGER = 100_000;
    public static final int MOST_NAME_BYTES = 200;

    private static final int SHOWN_CHARACTERS = 40;

    private final Set<String> existing;
    private final Set<String> created = new HashSet<>();
    private @Nullable String refusal;

    public NewSeries(Set<String> existing) {
        this.existing = existing;
    }

    public NewSeries addAll(Collection<TaskReport.Drawn> drawn) {
        drawn.forEach(part -> add(part.series()));
        return this;
    }

    public void add(String name) {
        if (refusal != null || existing.contains(name) || !created.add(name)) {
            return;
        }
        if (name.getBytes(StandardCharsets.UTF_8).length > MOST_NAME_BYTES) {
            refusal = "The name of a series may have at most %d bytes, and '%s...' has more. Build it from a short id."
                    .formatted(MOST_NAME_BYTES, name.substring(0, name.offsetByCodePoints(0, SHOWN_CHARACTERS)));
        } else if (existing.size() + created.size() > MOST_IN_A_LEDGER) {
            refusal = String.format(
                    Locale.ROOT,
                    "A ledger holds at most %,d series. This one has %,d, and the run would create too many more, such as '%s'. Give next_number fewer names, such as one for each year.",
                    MOST_IN_A_LEDGER,
                    existing.size(),
                    name);
        }
    }

    public Optional<String> refusal() {
        return Optional.ofNullable(refusal);
    }

    public void requireRoom() {
        if (refusal != null) {
            throw new ReckonException(ReckonException.Kind.DATA, refusal);
        }
    }
}
