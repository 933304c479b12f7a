package reckon.coordinator.planning;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import reckon.input.Parallel;
import reckon.input.catalog.Catalog;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/**
 * Binds on the columns of each source's first file, while the others are still being surveyed. If all files together have
 * other columns, it binds again, so the outcome is always that of binding after the survey.
 *
 * @param onPinned is given each such source as soon as it is pinned, on another thread
 */
record EarlyBinding(Catalog catalog, Function<Source, Source> onPinned, FolderPruning.Binding binding)
        implements FolderPruning.Binding {
    @Override
    public Pipeline bind(Consumer<List<SourceSpec>> foresee, Function<SourceSpec, Source> sources) {
        Map<SourceSpec, Source> previews = new LinkedHashMap<>();
        List<CompletableFuture<Source>> pinning = new ArrayList<>();
        try {
            Pipeline bound = binding.bind(foresee, spec -> {
                Optional<Source> preview = catalog.preview(spec);
                preview.ifPresent(first -> {
                    previews.put(spec, first);
                    pinning.add(Parallel.start("pinning", () -> onPinned.apply(catalog.pinOnceSurveyed(spec))));
                });
                return preview.orElseGet(() -> sources.apply(spec));
            });
            if (wereRight(previews, sources)) {
                return bound.withSources(Lists.map(
                        bound.sources(),
                        source -> previews.containsKey(source.spec()) ? sources.apply(source.spec()) : source));
            }
        } catch (ReckonException e) {
            if (wereRight(previews, sources)) {
                throw e;
            }
        } finally {
            pinning.forEach(pin -> pin.handle((_, _) -> true).join());
        }
        return binding.bind(_ -> {}, sources);
    }

    private static boolean wereRight(Map<SourceSpec, Source> previews, Function<SourceSpec, Source> sources) {
        try {
            return previews.values().stream()
                    .allMatch(first -> FolderPruning.haveEqualColumns(first, sources.apply(first.spec())));
        } catch (ReckonException bindingWillTellWhere) {
            return false;
        }
    }
}
