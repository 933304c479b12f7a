package reckon.ledger;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The latest records of one kind, by name. Each project has room for so many, as has all that is outside projects, so none
 * pushes out another's. It never changes, and a copy with one more record shares the rest.
 */
final class Latest<T> {
    private record Entry<T>(String name, String project, long place, T value) {}

    private final int most;
    private final long nextPlace;
    private final PMap<String, Entry<T>> byName;
    private final PMap<String, PSortedMap<Long, Entry<T>>> byProject;
    private volatile @Nullable List<T> all;

    Latest(int most) {
        this(most, 0, HashTreePMap.empty(), HashTreePMap.empty());
    }

    private Latest(
            int most,
            long nextPlace,
            PMap<String, Entry<T>> byName,
            PMap<String, PSortedMap<Long, Entry<T>>> byProject) {
        this.most = most;
        this.nextPlace = nextPlace;
        this.byName = byName;
        this.byProject = byProject;
    }

    Optional<T> get(String name) {
        return Optional.ofNullable(byName.get(name)).map(Entry::value);
    }

    /** Oldest first. */
    List<T> all() {
        List<T> known = all;
        if (known == null) {
            known = inOrder().stream().map(Entry::value).toList();
            all = known;
        }
        return known;
    }

    /** For a record that is never looked up. */
    Latest<T> with(String project, T value) {
        return with(project, Long.toString(nextPlace), value);
    }

    /** It takes the place of one with that name, and is the latest. */
    Latest<T> with(String project, String name, T value) {
        Entry<T> former = byName.get(name);
        Latest<T> others = former == null ? this : without(former);
        var entry = new Entry<>(name, project, nextPlace, value);
        PSortedMap<Long, Entry<T>> own = others.of(project).plus(nextPlace, entry);
        var next =
                new Latest<>(most, nextPlace + 1, others.byName.plus(name, entry), others.byProject.plus(project, own));
        return own.size() > most ? next.without(own.firstEntry().getValue()) : next;
    }

    /** Once a new project owns some of them. Then they are kept as a member that loads a snapshot would keep them. */
    Latest<T> regrouped(Function<T, String> projectOf) {
        if (byName.values().stream().allMatch(entry -> entry.project().equals(projectOf.apply(entry.value())))) {
            return this;
        }
        var next = new Latest<T>(most, nextPlace, HashTreePMap.empty(), HashTreePMap.empty());
        for (Entry<T> entry : inOrder()) {
            next = next.with(projectOf.apply(entry.value()), entry.name(), entry.value());
        }
        return next;
    }

    private List<Entry<T>> inOrder() {
        return byName.values().stream()
                .sorted(Comparator.comparingLong(Entry::place))
                .toList();
    }

    private PSortedMap<Long, Entry<T>> of(String project) {
        return byProject.getOrDefault(project, TreePMap.empty());
    }

    private Latest<T> without(Entry<T> entry) {
        return new Latest<>(
                most,
                nextPlace,
                byName.minus(entry.name()),
                byProject.plus(entry.project(), of(entry.project()).minus(entry.place())));
    }
}
