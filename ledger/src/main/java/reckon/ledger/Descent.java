package reckon.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import reckon.plan.Reading;

/**
 * Which runs would be computed from a run, directly or by way of others, if they ran again. It takes a run and its
 * corrections for one, and does not ask which came first, so it knows every circle that repairs can meet. Safe for any thread.
 */
final class Descent {
    private final BiPredicate<Reading, Run> reads;

    /** By the key of its first run. */
    private final Map<String, List<Run>> lines = new HashMap<>();

    private final Map<String, Run> placeByKey = new HashMap<>();
    private final Map<Reading, List<Run>> readers = new HashMap<>();

    Descent(PublishedRuns runs, Function<Run, List<Reading>> readingsOf, BiPredicate<Reading, Run> reads) {
        this.reads = reads;
        for (Run run : runs.all()) {
            Run place = Lineage.placeOf(run, runs);
            placeByKey.put(run.key(), place);
            lines.computeIfAbsent(place.key(), _ -> new ArrayList<>()).add(run);
            readingsOf
                    .apply(run)
                    .forEach(reading -> readers.computeIfAbsent(reading, _ -> new ArrayList<>())
                            .add(run));
        }
    }

    /**
     * The first keys of the lines that build on this one, with its own.
     *
     * @param seen the last turn that counts
     * @param passed of its first run, whether a line counts
     */
    Set<String> builtOn(Run place, long seen, Predicate<Run> passed) {
        Set<String> found = new HashSet<>(Set.of(place.key()));
        Deque<String> open = new ArrayDeque<>(found);
        Predicate<Run> counts = run -> Lineage.turnOf(run) <= seen && passed.test(placeOf(run));
        Set<Reading> left = new HashSet<>(readers.keySet());
        left.removeIf(reading -> readersOf(reading).stream().noneMatch(counts));
        while (!open.isEmpty() && !left.isEmpty()) {
            for (Run run : lines.getOrDefault(open.remove(), List.of())) {
                List<Reading> showing = left.stream()
                        .filter(reading -> Lineage.turnOf(run) <= seen && reads.test(reading, run))
                        .toList();
                showing.forEach(left::remove);
                showing.stream()
                        .flatMap(reading -> readersOf(reading).stream())
                        .filter(counts)
                        .map(reader -> placeOf(reader).key())
                        .forEach(line -> {
                            if (found.add(line)) {
                                open.add(line);
                            }
                        });
            }
        }
        return found;
    }

    private List<Run> readersOf(Reading reading) {
        return readers.getOrDefault(reading, List.of());
    }

    private Run placeOf(Run run) {
        return placeByKey.getOrDefault(run.key(), run);
    }
}
