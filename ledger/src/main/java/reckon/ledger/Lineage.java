package reckon.ledger;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Provenance;
import reckon.plan.PublishedPath;
import reckon.plan.Reading;
import reckon.plan.TableOutline;

/** What the runs' {@link Provenance}s say of which run reads which. Safe for any thread. */
final class Lineage {
    private final PublishedRuns runs;

    /** One parsing costs more than many matches. */
    private final Map<String, PublishedPath> paths = new ConcurrentHashMap<>();

    private @Nullable Descent byRows;
    private @Nullable Descent byPaths;

    Lineage(PublishedRuns runs) {
        this.runs = runs;
    }

    PublishedPath pathOf(Reading reading) {
        return paths.computeIfAbsent(reading.path(), runs::pathOf);
    }

    /** Whether the path shows the table while its run stands. */
    boolean shows(Reading reading, Run run, String table) {
        PublishedPath path = pathOf(reading);
        return runs.keysOf(run.key(), run.profile().replaces(), path).stream()
                .anyMatch(key -> path.matches(key, table));
    }

    /** Whether the reader would have rows of the run if it ran while that stands. */
    boolean wouldRead(Reading reading, Run run) {
        return run.profile().tables().stream()
                .anyMatch(table -> shows(reading, run, table)
                        && outlineOf(run, table).map(reading::mayRead).orElse(true));
    }

    /** The first keys of the later lines that would have rows of this one, also by way of each other. */
    synchronized Set<String> laterOnesBuiltOn(Run place, long seen) {
        if (byRows == null) {
            byRows = new Descent(runs, run -> provenanceOf(run).readings(), this::wouldRead);
        }
        return byRows.builtOn(place, seen, other -> comesBefore(place, other));
    }

    /** The first keys of the lines whose paths lead to this one, whatever their filters. */
    synchronized Set<String> leadingTo(Run place, long seen) {
        if (byPaths == null) {
            byPaths = new Descent(
                    runs,
                    run -> Lists.map(provenanceOf(run).readings(), own -> Reading.ofAll(own.path(), List.of())),
                    this::wouldRead);
        }
        return byPaths.builtOn(place, seen, _ -> true);
    }

    static Optional<TableOutline> outlineOf(Run run, String table) {
        return run.profile().contents().stream()
                .filter(outline -> outline.table().equals(table))
                .findFirst();
    }

    /** Up to stored format 7, any table of a run may have been computed from any of its paths. */
    static Provenance provenanceOf(Run run) {
        return Optional.ofNullable(run.profile().provenance())
                .orElseGet(() -> new Provenance(
                        Lists.map(
                                run.profile().reads(),
                                path -> Reading.ofAll(path, run.profile().ownTables())),
                        Math.max(0, turnOf(run) - 1),
                        new TreeMap<>()));
    }

    /** The first run of its line of corrections. */
    static Run placeOf(Run run, PublishedRuns runs) {
        List<Run> line = runs.lineFrom(run.profile().replaces());
        return line.isEmpty() ? run : line.getLast();
    }

    static boolean comesBefore(Run one, Run other) {
        return PublishedRuns.IN_TURNS.compare(one, other) < 0;
    }

    static long turnOf(Run run) {
        return run.profile().use().turn();
    }
}
