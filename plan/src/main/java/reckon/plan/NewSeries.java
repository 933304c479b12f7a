package reckon.plan;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds the series that one run would create against its project's limits. Every run carries the project's series, and every
 * entry of the logbook all of them. One that exists can always be drawn from.
 */
public final class NewSeries {
    private static final int MOST_OUTSIDE_PROJECTS = 100_000;
    private static final int MOST_IN_A_PROJECT = 10_000;

    public static final String LIMITS = String.format(
            Locale.ROOT,
            "A ledger holds at most %,d series outside projects and %,d in each project",
            MOST_OUTSIDE_PROJECTS,
            MOST_IN_A_PROJECT);
    public static final int MOST_NAME_BYTES = 200;

    private static final int SHOWN_CHARACTERS = 40;

    private final int most;
    private final Set<String> existing;
    private final Set<String> created = new HashSet<>();
    private @Nullable String refusal;

    /** With the highest limit, for a task, which does not know the series of the others anyway. */
    public NewSeries(Set<String> existing) {
        this(Project.NONE, existing);
    }

    /** @param existing those of the project, by their short names */
    public NewSeries(String project, Set<String> existing) {
        this.existing = existing;
        this.most = mostIn(project);
    }

    public static int mostIn(String project) {
        return project.isEmpty() ? MOST_OUTSIDE_PROJECTS : MOST_IN_A_PROJECT;
    }

    public NewSeries addAll(Collection<TaskReport.Drawn> drawn) {
        drawn.forEach(part -> add(part.series()));
        return this;
    }

    public void add(String name) {
        if (refusal != null || existing.contains(name) || !created.add(name)) {
            return;
        }
        refusal = unlessShort(name).orElse(null);
        if (refusal == null && existing.size() + created.size() > most) {
            refusal = String.format(
                    Locale.ROOT,
                    "%s. There are %,d here, and the run would create too many more, such as '%s'. Give next_number fewer names, such as one for each year.",
                    LIMITS,
                    existing.size(),
                    name);
        }
    }

    /** @param name of a new series, without its project */
    public static Optional<String> unlessShort(String name) {
        return name.getBytes(StandardCharsets.UTF_8).length <= MOST_NAME_BYTES
                ? Optional.empty()
                : Optional.of(
                        "The name of a series may have at most %d bytes, and '%s...' has more. Build it from a short id."
                                .formatted(
                                        MOST_NAME_BYTES,
                                        name.substring(0, name.offsetByCodePoints(0, SHOWN_CHARACTERS))));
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
