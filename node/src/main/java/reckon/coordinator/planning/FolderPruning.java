package reckon.coordinator.planning;

import static reckon.coordinator.planning.FolderBindings.unlessRefused;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.input.Parallel;
import reckon.input.catalog.Catalog;
import reckon.input.catalog.HivePartitions;
import reckon.input.catalog.KeyFolders;
import reckon.input.catalog.KeyTypes;
import reckon.input.site.Layout;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.planner.rewrite.column.ReadFields;
import reckon.planner.rewrite.filter.ScanFilters;
import reckon.sql.Session;
import reckon.sql.script.Wording;

/**
 * Binds a pipeline so that folders such as {@code day=2020-01-01} are no part of its input if its filters rule them out.
 *
 * <p>Filters are known only after binding, which needs the columns, which come from the folders that pass. So the input is
 * a choice of folders that confirms itself: bound on just these, the pipeline rules out just the others. An example file
 * lends its columns to start the search, and has no say in where it ends.
 */
public final class FolderPruning {
    private static final int SOURCES_AT_ONCE = 4;
    private static final int MOST_GUESSES = 256;

    public interface Binding {
        Pipeline bind(Consumer<List<SourceSpec>> foresee, Function<SourceSpec, Source> sources);
    }

    private record Keyed(FolderChoice choice, Source example) {
        SourceSpec spec() {
            return choice.spec;
        }
    }

    private final Catalog catalog;
    private final String sql;
    private final String timeZone;
    private final boolean countsFiles;
    private final List<Keyed> keyed = new ArrayList<>();

    /** @param countsFiles whether the run says which or how many files it expects, so that all must be seen */
    public FolderPruning(Catalog catalog, String sql, String timeZone, boolean countsFiles) {
        this.countsFiles = countsFiles;
        this.catalog = catalog;
        this.sql = sql;
        this.timeZone = timeZone;
    }

    /** @param pin gives a source from the catalog */
    public Pipeline bind(Binding binding, Function<SourceSpec, Source> pin) {
        FolderBindings bindings = new FolderBindings(binding, pin);
        List<Source> examples = fittingExamples(binding, pin, bindings);
        Pipeline bound = bindings.on(
                keyed.isEmpty()
                        ? examples
                        : Session.withEmptyDatabase(timeZone, session -> settle(examples, pin, session)));
        for (int source = 0; source < bound.sources().size(); source++) {
            requireOwnTypes(bound, source);
        }
        return bound;
    }

    /** Chooses folders and pins them, until the choice stays as it is. */
    private List<Source> settle(List<Source> examples, Function<SourceSpec, Source> pin, Session session) {
        Set<Object> tried = new HashSet<>();
        List<Optional<List<String>>> kept =
                Lists.map(keyed, each -> each.choice().keptBeside(List.of(), examples, session));
        while (tried.add(kept)) {
            List<Source> sources = pinned(kept, pin, session);
            if (!keyed.getFirst().choice().fits(sources)) {
                return sources;
            }
            List<Optional<List<String>>> next = new ArrayList<>();
            for (int i = 0; i < keyed.size(); i++) {
                next.add(keyed.get(i).choice().keptBeside(KeyFolders.withRowsOf(sources.get(i)), sources, session));
            }
            if (next.equals(kept)) {
                return sources;
            }
            kept = next;
        }
        throw new ReckonException(
                ReckonException.Kind.DATA,
                "Which folders pass the filter depends on the types of their keys. Declare these with hive_types.");
    }

    private List<Source> pinned(List<Optional<List<String>>> kept, Function<SourceSpec, Source> pin, Session session) {
        List<SourceSpec> specs = Lists.map(keyed, Keyed::spec);
        for (int i = 0; i < specs.size(); i++) {
            catalog.keepToFolders(specs.get(i), kept.get(i));
        }
        catalog.foresee(specs);
        // A source without a wanted row still needs columns.
        specs.stream().filter(catalog::findsNothing).forEach(spec -> catalog.keepToFolders(spec, Optional.empty()));
        List<Source> detected = Lists.map(specs, pin);
        for (int i = 0; i < specs.size(); i++) {
            FolderChoice choice = keyed.get(i).choice();
            Map<String, Type> types = choice.typesIn(detected, session);
            if (!types.equals(choice.types.detectedIn(detected.get(i)))) {
                catalog.typeKeys(choice.spec, types);
            }
        }
        return Lists.map(specs, pin);
    }

    /** Where folders that are ruled out have been pinned all the same, they must not have changed a type. */
    private void requireOwnTypes(Pipeline bound, int index) {
        Source source = bound.sources().get(index);
        if (!KeyFolders.mayHave(source.spec()) || KeyTypes.keysOf(source).isEmpty()) {
            return;
        }
        KeyTypes types = catalog.keyTypesOf(source.spec());
        List<String> all = KeyFolders.withRowsOf(source);
        if (types.telling(all).size() < 2 || !catalog.earlierInput().get().isEmpty()) {
            return;
        }
        Map<String, Type> read = types.detectedIn(ReadFields.of(bound).get(index));
        Session.withEmptyDatabase(timeZone, session -> {
                    FolderFilter filter =
                            new FolderFilter(new ScanFilters(bound).of(index), KeyTypes.keysOf(source), session);
                    read.keySet().removeAll(filter.keysRead());
                    return filter.passing(all);
                })
                .ifPresent(passing -> types.requireOwn(read, passing, all));
    }

    /** One for each source with folders to choose from. They are sought in the last folder, then in a few, then in all. */
    private List<Source> fittingExamples(Binding binding, Function<SourceSpec, Source> pin, FolderBindings bindings) {
        try {
            Pipeline bound = binding.bind(
                    specs -> foresee(specs, bindings),
                    spec -> FolderBindings.find(Lists.map(keyed, Keyed::example), spec)
                            .orElseGet(() -> pin.apply(spec)));
            List<Source> first = Lists.map(keyed, Keyed::example);
            bindings.note(first, bound);
            return first;
        } catch (ReckonException e) {
            if (keyed.isEmpty() || e.kind().isTransient()) {
                throw e;
            }
            return fittingAmong(choice -> choice.folders.examples(), bindings)
                    .or(() -> fittingAmong(choice -> catalog.unlikeFilesOf(choice.spec).stream(), bindings))
                    .orElseThrow(() -> e);
        }
    }

    private Optional<List<Source>> fittingAmong(Function<FolderChoice, Stream<String>> paths, FolderBindings bindings) {
        Stream<List<Source>> guesses = Stream.of(List.of());
        for (Keyed own : keyed) {
            KeyTypes types = own.choice().types;
            List<Source> examples = Lists.join(
                    List.of(own.example()),
                    readable(own.choice(), paths.apply(own.choice())).toList());
            List<Source> readings = examples.stream()
                    .flatMap(each -> types.readingsOf(types.detectedIn(each)).stream()
                            .map(reading -> KeyTypes.retyped(each, types.detectedIn(each), reading)))
                    .toList();
            List<Source> unlike = Lists.map(Lists.grouped(readings, FolderBindings::columnsOf), List::getFirst);
            guesses = guesses.flatMap(guess -> unlike.stream().map(each -> Lists.<Source>join(guess, List.of(each))));
        }
        return guesses.limit(MOST_GUESSES)
                .filter(guess -> bindings.tried(guess).isPresent())
                .findFirst();
    }

    private Stream<Source> readable(FolderChoice choice, Stream<String> paths) {
        return paths.flatMap(path -> {
            choice.types.see(List.of(KeyFolders.folderOf(path)));
            return unlessRefused(() -> catalog.example(choice.spec, path)).stream();
        });
    }

    private void foresee(List<SourceSpec> specs, FolderBindings bindings) {
        List<SourceSpec> possible = Lists.filter(
                specs, spec -> !countsFiles && catalog.keyFoldersOf(spec).isPresent());
        catalog.foresee(Lists.filter(specs, spec -> !possible.contains(spec)));
        Parallel.map(Lists.distinct(possible), SOURCES_AT_ONCE, spec -> unlessRefused(() -> look(spec, bindings)))
                .forEach(found -> found.flatMap(any -> any).ifPresent(keyed::add));
        List<SourceSpec> chosen = Lists.map(keyed, Keyed::spec);
        catalog.foresee(Lists.filter(possible, spec -> !chosen.contains(spec)));
    }

    /** Empty unless it has folders of a key that the pipeline names. */
    private Optional<Keyed> look(SourceSpec spec, FolderBindings bindings) {
        KeyFolders folders = catalog.keyFoldersOf(spec).orElseThrow();
        if (folders.examples().findFirst().filter(this::hasNamedKey).isEmpty()) {
            return Optional.empty();
        }
        List<String> needed = catalog.earlierInput().get().stream()
                .filter(folders::matches)
                .sorted()
                .toList();
        FolderChoice choice = new FolderChoice(spec, folders, catalog.keyTypesOf(spec), needed, bindings);
        return readable(choice, needed.isEmpty() ? folders.examples() : Stream.of(needed.getLast()))
                .findFirst()
                .or(() -> readable(choice, catalog.unlikeFilesOf(spec).stream()).findFirst())
                .map(example -> new Keyed(choice, example));
    }

    private boolean hasNamedKey(String path) {
        Set<String> words = Wording.words(sql);
        return HivePartitions.keysOf(path).keySet().stream().map(Layout::keyOf).anyMatch(words::contains);
    }

    static boolean haveEqualColumns(Source one, Source other) {
        return FolderBindings.columnsOf(one).equals(FolderBindings.columnsOf(other));
    }
}
