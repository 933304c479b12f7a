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
                            List<List<String>> kinds = Lists.grouped(level, types::kindOf);
                            if (kinds.size() > 1) {
                                kinds.forEach(alike -> alike.stream()
                                        .filter(folders::hasFile)
                                        .findFirst()
                                        .ifPresent(types::noteChoice));
                            }
                            List<String> kept = new ArrayList<>();
                            for (List<String> alike : kinds) {
                                List<String> joined = Lists.join(telling, List.of(alike.getFirst()));
                                List<Verdict> all = verdicts(
                                        alike,
                                        types.withTexts(joined, types.of(joined, current)),
                                        sources,
                                        session,
                                        read);
                                all.forEach(verdict -> kept.addAll(verdict.passing()));
                                kept.addAll(all.isEmpty() ? alike : List.of());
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
        Map<String, Type> detected = types.withTexts(chosen, types.of(chosen, types.detectedIn(own)));
        return verdicts(chosen, detected, sources, session, new HashSet<>()).stream()
                .reduce((best, next) -> Set.copyOf(best.passing()).containsAll(next.passing()) ? best : next)
                .map(Verdict::types)
                .orElse(detected);
    }

    /**
     * One for each reading of the keys that the pipeline fits, and on which its filter does not fail.
     *
     * @param read is told which keys the filter looks at
     */
    private List<Verdict> verdicts(
            List<String> some, Map<String, Type> detected, List<Source> sources, Session session, Set<String> read) {
        Map<String, Type> current =
                types.detectedIn(FolderBindings.find(sources, spec).orElseThrow());
        List<Verdict> verdicts = new ArrayList<>();
        for (Map<String, Type> typing : types.readingsOf(detected)) {
            // A filter passes along a join only between keys of one type, so those of the other sources follow.
            List<Source> retyped = Lists.map(sources, source -> KeyTypes.retyped(source, current, typing));
            Optional<FolderFilter> filter = bindings.filterOf(spec, retyped)
                    .map(passing -> new FolderFilter(
                            passing,
                            KeyTypes.keysOf(FolderBindings.find(retyped, spec).orElseThrow()),
                            session));
            filter.ifPresent(found -> read.addAll(found.keysRead()));
            filter.flatMap(found -> found.passing(some))
                    .ifPresent(passing -> verdicts.add(new Verdict(typing, passing)));
        }
        return verdicts;
    }
}
