package reckon.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import reckon.plan.PublishedPath;

/**
 * Which runs may have been computed from a run, directly or by way of others. It goes by their paths alone, and takes a
 * run and its corrections for one, so it names every run that a correction can make stale. Safe for any thread.
 */
final class Descent {
    private final PublishedRuns runs;

    /** By the key of its first run. */
    private final Map<String, List<Run>> lines = new HashMap<>();

    private final Map<String, String> lineByKey = new HashMap<>();
    private final Map<PublishedPath, List<Run>> readers = new HashMap<>();

    /** @param pathsOf gives one object for equal paths */
    Descent(PublishedRuns runs, Function<Run, Run> placeOf, Function<Run, List<PublishedPath>> pathsOf) {
        this.runs = runs;
        for (Run run : runs.all()) {
            String line = placeOf.apply(run).key();
            lineByKey.put(run.key(), line);
            lines.computeIfAbsent(line, _ -> new ArrayList<>()).add(run);
            pathsOf.apply(run)
                    .forEach(path -> readers.computeIfAbsent(path, _ -> new ArrayList<>())
                            .add(run));
        }
    }

    /**
     * The first keys of the lines that build on this one, with its own.
     *
     * @param seen the last turn that counts
     */
    Set<String> builtOn(Run place, long seen) {
        Set<String> found = new HashSet<>(Set.of(place.key()));
        Deque<String> open = new ArrayDeque<>(found);
        Set<PublishedPath> left = new HashSet<>(readers.keySet());
        while (!open.isEmpty() && !left.isEmpty()) {
            for (Run run : lines.getOrDefault(open.remove(), List.of())) {
                List<PublishedPath> showing = left.stream()
                        .filter(path -> StaleTables.turnOf(run) <= seen && runs.wouldShow(run, path))
                        .toList();
                showing.forEach(left::remove);
                showing.stream()
                        .flatMap(path -> readers.getOrDefault(path, List.of()).stream())
                        .filter(reader -> StaleTables.turnOf(reader) <= seen)
                        .map(reader -> lineByKey.getOrDefault(reader.key(), reader.key()))
                        .forEach(line -> {
                            if (found.add(line)) {
                                open.add(line);
                            }
                        });
            }
        }
        return found;
    }
}
