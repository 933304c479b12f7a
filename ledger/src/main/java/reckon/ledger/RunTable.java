package reckon.ledger;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * One run for each key, in the order of their places. It never changes, and shares all but a few nodes with the table
 * that it was made from. Safe for any thread.
 */
final class RunTable {
    static final RunTable EMPTY = new RunTable(HashTreePMap.empty(), TreePMap.empty());

    private final PMap<String, Long> places;
    private final TreePMap<Long, Run> byPlace;

    /** Made when it is first needed. */
    private volatile @Nullable List<Run> all;

    private RunTable(PMap<String, Long> places, TreePMap<Long, Run> byPlace) {
        this.places = places;
        this.byPlace = byPlace;
    }

    /** In place of its key's earlier run. */
    RunTable with(Run run, long place) {
        Long former = places.get(run.key());
        return former != null && former == place
                ? new RunTable(places, byPlace.plus(place, run))
                : new RunTable(
                        places.plus(run.key(), place),
                        (former == null ? byPlace : byPlace.minus(former)).plus(place, run));
    }

    RunTable without(String key) {
        return new RunTable(places.minus(key), byPlace.minus(placeOf(key)));
    }

    @Nullable
    Run get(@Nullable String key) {
        Long place = key == null ? null : places.get(key);
        return place == null ? null : byPlace.get(place);
    }

    Run at(long place) {
        return Objects.requireNonNull(byPlace.get(place));
    }

    /** Of a key that it has. */
    long placeOf(String key) {
        return Objects.requireNonNull(places.get(key));
    }

    int size() {
        return byPlace.size();
    }

    List<Run> all() {
        List<Run> made = all;
        if (made == null) {
            made = List.copyOf(byPlace.values());
            all = made;
        }
        return made;
    }
}
