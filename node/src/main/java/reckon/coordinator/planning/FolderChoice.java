package reckon.coordinator.planning;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.input.catalog.KeyFolders;
import reckon.input.catalog.KeyTypes;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.Session;

/** Chooses the folders of one source. A folder is ruled out if none of its rows would pass, were it added to those chosen. */
final class FolderChoice {
    /** @param types those of the keys, with which the filter could be computed */
    private record Verdict(Map<String, Type> types, List<String> passing) {}

    final SourceSpec spec;
    final KeyFolders folders;
    final KeyTypes types;
    private final Collection<String> needed;
    private final FolderBindings bindings;

    /** @param needed files that were pinned earlier, so that a repeat finds the same */
    FolderChoice(
            SourceSpec spec, KeyFolders folders, KeyTypes types, Collection<String> needed, FolderBindings bindings) {
        this.spec = spec;
        this.folders = folders;
        this.types = types;
        this.needed = needed;
        this.bindings = bindings;
    }

    /**
     * Empty if no folder is ruled out, or all are.
     *
     * @param sources the columns to bind on
     * @param chosen the folders that hold the rows of the choice so far
     */
    Optional<List<String>> keptBeside(List<String> chosen, List<Source> sources, Session session) {
        Source own = FolderBindings.find(sources, spec).orElseThrow();
        Map<String, Type> current = types.detectedIn(own);
        Set<String> read = new HashSet<>();
        List<String> telling = types.telling(chosen);
        return folders.narrowed(
                        read,
                        level -> {
                            types.see(level);
                            List<String> kept = new ArrayList<>();
                            for (List<String> alike : Lists.grouped(level, types::kindOf)) {
                                List<String> joined = Lists.join(telling, List.of(alike.getFirst()));
                                kept.addAll(verdict(alike, types.of(joined, current), sources, session, read)
                                        .map(Verdict::passing)
                                        .orElse(alike));
                            }
                            return kept;
                        },
                        needed)
                .filter(kept -> !kept.isEmpty());
    }

    /** Whether the pipeline can be bound on these columns. */
    boolean fits(List<Source> sources) {
        return bindings.tried(sources).isPresent();
    }

    /** The types of the keys, for the source as it has been pinned. */
    Map<String, Type> typesIn(List<Source> sources, Session session) {
        Source own = FolderBindings.find(sources, spec).orElseThrow();
        List<String> chosen = KeyFolders.withRowsOf(own);
        Map<String, Type> detected = types.withPadding(chosen, types.of(chosen, types.detectedIn(own)));
        return verdict(chosen, detected, sources, session, new HashSet<>())
                .map(Verdict::types)
                .orElse(detected);
    }

    /**
     * Empty if the pipeline does not fit the keys, or its filter fails on them.
     *
     * @param read is told which keys the filter looks at
     */
    private Optional<Verdict> verdict(
            List<String> some, Map<String, Type> detected, List<Source> sources, Session session, Set<String> read) {
        Map<String, Type> current =
                types.detectedIn(FolderBindings.find(sources, spec).orElseThrow());
        for (Map<String, Type> typing : types.readingsOf(detected)) {
            // A filter passes along a join only between keys of one type, so those of the other sources follow.
            List<Source> retyped = Lists.map(sources, source -> KeyTypes.retyped(source, current, typing));
            Optional<FolderFilter> filter = bindings.filterOf(spec, retyped)
                    .map(passing -> new FolderFilter(
                            passing,
                            KeyTypes.keysOf(FolderBindings.find(retyped, spec).orElseThrow()),
                            session));
            filter.ifPresent(found -> read.addAll(found.keysRead()));
            Optional<List<String>> passing = filter.flatMap(found -> found.passing(some));
            if (passing.isPresent()) {
                return Optional.of(new Verdict(typing, passing.get()));
            }
        }
        return Optional.empty();
    }
}
