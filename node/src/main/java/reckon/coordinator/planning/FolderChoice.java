package reckon.coordinator.planning;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.input.catalog.Catalog;
import reckon.input.folders.KeyFolders;
import reckon.input.folders.KeyTypes;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/** Chooses the folders of one source. The names of all its folders give the keys their types, so the choice changes no row. */
final class FolderChoice {
    final SourceSpec spec;
    final KeyFolders folders;
    private final Catalog catalog;
    private final KeyTypes types;
    private final List<String> needed;
    private final Map<String, Set<String>> values = new HashMap<>();

    /** @param needed files that were pinned earlier, so that a repeat finds the same */
    FolderChoice(SourceSpec spec, KeyFolders folders, Catalog catalog, List<String> needed) {
        this.spec = spec;
        this.folders = folders;
        this.catalog = catalog;
        this.types = catalog.files(spec).keyTypes();
        this.needed = needed;
    }

    /** Has these keys typed by all folders, unless they are declared. False if that was done before. */
    boolean type(Collection<String> keys) {
        List<String> open = keys.stream()
                .filter(key -> !values.containsKey(key) && !types.isDeclared(key))
                .toList();
        for (String key : open) {
            values.put(key, types.valuesOf(key, folders));
            catalog.files(spec).typeKeys(values);
        }
        return !open.isEmpty();
    }

    /** A run that exists already may not fit the types that later folders give. Its own files then decide. */
    Optional<Source> earlierExample() {
        if (needed.isEmpty()) {
            return Optional.empty();
        }
        values.putAll(KeyTypes.valuesIn(Lists.map(needed, KeyFolders::folderOf)));
        catalog.files(spec).typeKeys(values);
        return FolderBindings.unlessRefused(() -> catalog.files(spec).example(needed.getLast()));
    }

    /** Empty if no folder is ruled out, or all are. Folders of a type on which the filter fails stay. */
    Optional<List<String>> keptBy(FolderFilter filter) {
        return folders.narrowed(
                        filter.keysRead(),
                        level -> Lists.grouped(level, types::kindOf).stream()
                                .flatMap(alike -> filter.passing(alike).orElse(alike).stream())
                                .toList(),
                        needed)
                .filter(kept -> !kept.isEmpty());
    }
}
