package reckon.coordinator.planning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.planner.driver.ScanFilters;

/** Binds one pipeline on various columns of some of its sources, each choice of columns once. */
final class FolderBindings {
    private final FolderPruning.Binding binding;
    private final Function<SourceSpec, Source> others;
    private final Map<Object, Optional<Pipeline>> bound = new HashMap<>();
    private final Map<Object, ScanFilters> filters = new HashMap<>();

    FolderBindings(FolderPruning.Binding binding, Function<SourceSpec, Source> others) {
        this.binding = binding;
        this.others = others;
    }

    void note(List<Source> sources, Pipeline pipeline) {
        bound.put(keyOf(sources), Optional.of(pipeline));
    }

    Pipeline on(List<Source> sources) {
        return tried(sources)
                .map(pipeline -> pipeline.withSources(Lists.map(
                        pipeline.sources(), own -> find(sources, own.spec()).orElse(own))))
                .orElseGet(() -> bind(sources));
    }

    /** Empty if the pipeline does not fit their columns. */
    Optional<Pipeline> tried(List<Source> sources) {
        return bound.computeIfAbsent(keyOf(sources), _ -> unlessRefused(() -> bind(sources)));
    }

    /** What the rows of one of them must pass to affect a result. */
    Optional<Expr> filterOf(SourceSpec spec, List<Source> sources) {
        return tried(sources)
                .map(pipeline -> filters.computeIfAbsent(keyOf(sources), _ -> ScanFilters.whateverTheSizes(pipeline))
                        .of(Lists.map(pipeline.sources(), Source::spec).indexOf(spec)));
    }

    private Pipeline bind(List<Source> sources) {
        return binding.bind(_ -> {}, spec -> find(sources, spec).orElseGet(() -> others.apply(spec)));
    }

    static Optional<Source> find(List<Source> sources, SourceSpec spec) {
        return sources.stream().filter(source -> source.spec().equals(spec)).findFirst();
    }

    /** A passing fault is thrown, since it must not decide which folders a run has. */
    static <T> Optional<T> unlessRefused(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (ReckonException e) {
            if (e.kind().isTransient()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static Object keyOf(List<Source> sources) {
        return Lists.map(sources, FolderBindings::columnsOf);
    }

    static List<List<Object>> columnsOf(Source source) {
        return Lists.map(source.fields(), field -> List.of(field.name(), field.boundType()));
    }
}
