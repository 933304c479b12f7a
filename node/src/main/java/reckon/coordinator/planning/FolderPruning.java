package reckon.coordinator.planning;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.input.Parallel;
import reckon.input.catalog.Catalog;
import reckon.input.catalog.HivePartitions;
import reckon.input.catalog.KeyFolders;
import reckon.input.pin.Pins;
import reckon.input.site.Layout;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.planner.rewrite.filter.ScanFilters;
import reckon.sql.Session;
import reckon.sql.script.Wording;

/**
 * Binds a pipeline so that folders such as {@code day=2020-01-01} are never listed if its filters rule them out. Filters
 * are known only after binding, which needs the columns. So it binds on those of the first example that fits, and pins the folders that
 * pass. If their columns are others it binds again, and after any failure it starts anew with all folders.
 */
public final class FolderPruning {
    private static final int SOURCES_AT_ONCE = 4;
    private static final int MOST_GUESSES = 16;

    public interface Binding {
        Pipeline bind(Consumer<List<SourceSpec>> foresee, Function<SourceSpec, Source> sources);
    }

    /** @param needed its files that the key's run has pinned, so that a repeat finds the same */
    private record Keyed(KeyFolders folders, Source example, List<String> needed) {}

    private final Catalog catalog;
    private final String sql;
    private final String timeZone;
    private final boolean countsFiles;
    private final Map<SourceSpec, Keyed> keyed = new LinkedHashMap<>();

    /** @param countsFiles whether the run says which or how many files it expects, so that all must be seen */
    public FolderPruning(Catalog catalog, String sql, String timeZone, boolean countsFiles) {
        this.countsFiles = countsFiles;
        this.catalog = catalog;
        this.sql = sql;
        this.timeZone = timeZone;
    }

    /** @param pin gives a source from the catalog */
    public Pipeline bind(Binding binding, Function<SourceSpec, Source> pin) {
        try {
            Pipeline guessed = guess(binding, pin);
            if (keyed.isEmpty()) {
                return guessed;
            }
            Map<SourceSpec, List<String>> kept = keptBy(guessed);
            kept.forEach(catalog::keepToFolders);
            catalog.foresee(List.copyOf(keyed.keySet()));
            if (keyed.keySet().stream()
                    .allMatch(spec -> haveEqualColumns(keyedOf(spec).example(), pin.apply(spec)))) {
                return guessed.withSources(Lists.map(
                        guessed.sources(),
                        source -> keyed.containsKey(source.spec()) ? pin.apply(source.spec()) : source));
            }
            Pipeline again = binding.bind(_ -> {}, pin);
            if (kept.isEmpty() || keptBy(again).equals(kept)) {
                return again;
            }
        } catch (ReckonException e) {
            if (keyed.isEmpty() || e.kind().isTransient()) {
                throw e;
            }
        }
        keyed.keySet().forEach(catalog::takeAllFolders);
        return binding.bind(_ -> {}, pin);
    }

    /** A folder that the filters rule out may have other columns, so other examples are tried after a failure. */
    private Pipeline guess(Binding binding, Function<SourceSpec, Source> pin) {
        Function<SourceSpec, Source> sources =
                spec -> keyed.containsKey(spec) ? keyedOf(spec).example() : pin.apply(spec);
        try {
            return binding.bind(this::foresee, sources);
        } catch (ReckonException first) {
            for (List<Keyed> choice : first.kind().isTransient() ? List.<List<Keyed>>of() : otherChoices()) {
                choice.forEach(each -> keyed.put(each.example().spec(), each));
                Optional<Pipeline> bound = unlessRefused(() -> binding.bind(_ -> {}, sources));
                if (bound.isPresent()) {
                    return bound.get();
                }
            }
            throw first;
        }
    }

    /** Each has one example for every source. */
    private List<List<Keyed>> otherChoices() {
        List<List<Keyed>> choices = List.of(List.of());
        for (Keyed own : keyed.values()) {
            List<Source> examples = Stream.concat(
                            Stream.of(own.example()),
                            readable(own.example().spec(), own.folders().examples()))
                    .toList();
            List<Keyed> unlike = Lists.map(
                    Lists.grouped(examples, FolderPruning::columnsOf),
                    alike -> new Keyed(own.folders(), alike.getFirst(), own.needed()));
            choices = choices.stream()
                    .flatMap(choice -> unlike.stream().map(each -> Lists.<Keyed>join(choice, List.of(each))))
                    .limit(MOST_GUESSES)
                    .toList();
        }
        return choices.subList(1, choices.size());
    }

    private Stream<Source> readable(SourceSpec spec, Stream<String> paths) {
        return paths.flatMap(path -> unlessRefused(() -> catalog.example(spec, path)).stream());
    }

    /** A passing fault is thrown, since it must not decide which folders a run has. */
    private static <T> Optional<T> unlessRefused(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (ReckonException e) {
            if (e.kind().isTransient()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Keyed keyedOf(SourceSpec spec) {
        return Objects.requireNonNull(keyed.get(spec));
    }

    private void foresee(List<SourceSpec> specs) {
        List<SourceSpec> possible = Lists.filter(
                specs, spec -> !countsFiles && catalog.keyFoldersOf(spec).isPresent());
        catalog.foresee(Lists.filter(specs, spec -> !possible.contains(spec)));
        Parallel.map(possible, SOURCES_AT_ONCE, this::look).stream()
                .flatMap(Optional::stream)
                .forEach(found -> keyed.put(found.example().spec(), found));
        catalog.foresee(Lists.filter(possible, spec -> !keyed.containsKey(spec)));
    }

    /** Empty unless it has folders of a key that the pipeline names. */
    private Optional<Keyed> look(SourceSpec spec) {
        KeyFolders folders = catalog.keyFoldersOf(spec).orElseThrow();
        return unlessRefused(() -> folders.examples()
                        .findFirst()
                        .filter(this::hasNamedKey)
                        .flatMap(_ -> {
                            List<String> needed = catalog.earlierInput().get().stream()
                                    .filter(folders::matches)
                                    .sorted()
                                    .toList();
                            return readable(spec, needed.isEmpty() ? folders.examples() : Stream.of(needed.getLast()))
                                    .findFirst()
                                    .map(example -> new Keyed(folders, example, needed));
                        }))
                .flatMap(found -> found);
    }

    private boolean hasNamedKey(String path) {
        Set<String> words = Wording.words(sql);
        return HivePartitions.keysOf(path).keySet().stream().map(Layout::keyOf).anyMatch(words::contains);
    }

    /** For the sources that lose some folders. */
    private Map<SourceSpec, List<String>> keptBy(Pipeline bound) {
        ScanFilters filters = new ScanFilters(bound);
        Map<SourceSpec, List<String>> kept = new HashMap<>();
        for (int index = 0; index < bound.sources().size(); index++) {
            Source source = bound.sources().get(index);
            if (keyed.containsKey(source.spec())) {
                keptOf(source, filters.of(index)).ifPresent(folders -> kept.put(source.spec(), folders));
            }
        }
        return kept;
    }

    private Optional<List<String>> keptOf(Source source, Expr passing) {
        Keyed own = keyedOf(source.spec());
        Set<String> ofFolders =
                HivePartitions.keysOf(source.files().getFirst().path()).keySet();
        Layout stored = new Pins(source).get(0).layout();
        List<Source.Field> keys = Lists.filter(
                source.fields(), field -> ofFolders.contains(field.name()) && stored.positionOf(field.name()) < 0);
        return Session.withEmptyDatabase(timeZone, session -> {
            FolderFilter filter = new FolderFilter(passing, keys, session);
            return filter.keysRead().isEmpty()
                    ? Optional.empty()
                    : own.folders()
                            .narrowed(
                                    filter.keysRead(),
                                    folders -> catalog.keepsTypes(source.spec(), keys, folders)
                                            ? filter.apply(folders)
                                            : folders,
                                    own.needed())
                            .filter(folders -> !folders.isEmpty());
        });
    }

    static boolean haveEqualColumns(Source one, Source other) {
        return columnsOf(one).equals(columnsOf(other));
    }

    private static List<List<Object>> columnsOf(Source source) {
        return Lists.map(source.fields(), field -> List.of(field.name(), field.type()));
    }
}
