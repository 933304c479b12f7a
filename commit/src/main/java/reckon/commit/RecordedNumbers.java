package reckon.commit;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;
import reckon.ledger.Run;
import reckon.warehouse.Logbook;

/**
 * How far the warehouse is known to have recorded this ledger's series. Only those numbers may be shown, since a
 * recovery could give later ones out again.
 *
 * @param entered the ids of runs whose commit it has recorded
 */
public record RecordedNumbers(SortedMap<String, Long> ends, PSet<String> entered) {
    public static final RecordedNumbers NONE = new RecordedNumbers(Collections.emptySortedMap(), HashTreePSet.empty());

    /** Whether the run's commit would outlast the loss of the ledger. */
    public boolean has(Run run) {
        return run.state() != Run.State.COMMITTED || entered.contains(run.id());
    }

    public RecordedNumbers and(Logbook.Entry entry) {
        PSet<String> ids = Optional.ofNullable(entry.run())
                .map(run -> entered.plus(run.runId()))
                .orElse(entered);
        return new RecordedNumbers(ends, ids).and(entry.series());
    }

    public RecordedNumbers and(Map<String, Long> more) {
        SortedMap<String, Long> all = new TreeMap<>(ends);
        more.forEach((name, end) -> all.merge(name, end, Math::max));
        return new RecordedNumbers(all, entered);
    }

    /** The ledger calls a run published or void only after its entry, whether or not this leader can see that. */
    public static RecordedNumbers ofSettled(List<Run> runs) {
        SortedMap<String, Long> ends = new TreeMap<>();
        runs.stream()
                .filter(run -> run.state() != Run.State.COMMITTED && !run.isTrial())
                .forEach(run ->
                        run.result().drawn().forEach((name, drawn) -> ends.merge(name, drawn.last(), Math::max)));
        return new RecordedNumbers(ends, HashTreePSet.empty());
    }

    /** Each series ends before the numbers of runs that are not visible, and one of which nothing is recorded is left out. */
    public SortedMap<String, Long> shown(SortedMap<String, Long> series, List<Run> runs) {
        SortedMap<String, Long> shown = new TreeMap<>(series);
        runs.stream()
                .filter(run -> run.state() == Run.State.COMMITTED)
                .forEach(run -> run.result()
                        .drawn()
                        .forEach((name, drawn) -> shown.computeIfPresent(
                                name, (_, end) -> drawn.created() ? null : Math.min(end, drawn.first() - 1))));
        // A backup can bring a void run back as committed, after published ones have taken its numbers.
        if (!shown.equals(series)) {
            ofSettled(runs).ends.forEach((name, end) -> shown.merge(name, end, Math::max));
        }
        shown.keySet().retainAll(ends.keySet());
        return shown;
    }
}
