package reckon.coordinator.planning;

import static reckon.coordinator.planning.FolderBindings.unlessRefused;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.input.Parallel;
import reckon.input.catalog.Catalog;
import reckon.input.folders.KeyFolders;
import reckon.input.folders.KeyTypes;
import reckon.input.format.FolderKeys;
import reckon.input.format.Layout;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.planner.driver.ReadFields;
import reckon.sql.database.Session;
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
        List<Source> examples = null;
        try {
            examples = fittingExamples(binding, pin, bindings);
            return boundFrom(examples, pin, bindings);
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.USAGE || !catalog.stopLending()) {
                throw e;
            }
            List<Source> first = examples == null ? Lists.map(keyed, Keyed::example) : examples;
            return unlessRefused(() -> boundFrom(first, pin, new FolderBindings(binding, pin)))
                    .orElseThrow(() -> e);
        }
    }

    private Pipeline boundFrom(List<Source> examples, Function<SourceSpec, Source> pin, FolderBindings bindings) {
        Pipeline bound = bindings.on(settled(examples, pin, bindings));
        return typesUnnamedKeys(bound)
                ? bindings.on(settled(Lists.map(keyed, each -> pin.apply(each.spec())), pin, bindings))
                : bound;
    }

    /** Whether it reads keys that it does not name, as with a star. Only keys that are read are worth a listing. */
    private boolean typesUnnamedKeys(Pipeline bound) {
        boolean any = false;
        for (Keyed each : keyed) {
            any |= FolderBindings.find(ReadFields.of(bound), each.spec())
                    .map(read -> each.choice().type(Lists.map(KeyTypes.keysOf(read), Source.Field::name)))
                    .orElse(false);
        }
        return any;
    }

    private List<Source> settled(List<Source> examples, Function<SourceSpec, Source> pin, FolderBindings bindings) {
        return keyed.isEmpty()
                ? examples
                : Session.withEmptyDatabase(timeZone, session -> settle(examples, pin, bindings, session));
    }

    /** Chooses folders and pins them, until the choice stays as it is or the pipeline does not fit their columns. */
    private List<Source> settle(
            List<Source> examples, Function<SourceSpec, Source> pin, FolderBindings bindings, Session session) {
        List<Object> tried = new ArrayList<>();
        List<Source> sources = examples;
        while (bindings.tried(sources).isPresent()) {
            List<Optional<List<String>>> kept = new ArrayList<>();
            for (int i = 0; i < keyed.size(); i++) {
                Expr filter = bindings.filterOf(keyed.get(i).spec(), sources).orElseThrow();
                kept.add(keyed.get(i)
                        .choice()
                        .keptBy(new FolderFilter(filter, KeyTypes.keysOf(sources.get(i)), session)));
            }
            if (!tried.isEmpty() && tried.getLast().equals(kept)) {
                break;
            }
            if (tried.contains(kept)) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "Which folders pass the filter depends on the columns of their files, which differ. Name the folders in the path, or give union_by_name = true to read them all.");
            }
            tried.add(kept);
            sources = pinned(kept, ReadFields.of(bindings.on(sources)), pin);
        }
        return sources;
    }

    private List<Source> pinned(
            List<Optional<List<String>>> kept, List<Source> read, Function<SourceSpec, Source> pin) {
        List<SourceSpec> specs = Lists.map(keyed, Keyed::spec);
        for (int i = 0; i < specs.size(); i++) {
            catalog.files(specs.get(i))
                    .keepToFolders(
                            kept.get(i),
                            FolderBindings.find(read, specs.get(i))
                                    .map(FolderPruning::storedNames)
                                    .orElse(List.of()));
        }
        catalog.foresee(specs);
        // A source without a wanted row still needs columns.
        specs.stream()
                .filter(spec -> catalog.files(spec).findsNothing())
                .forEach(spec -> catalog.files(spec).keepToFolders(Optional.empty(), List.of()));
        return Lists.map(specs, pin);
    }

    private static List<String> storedNames(Source source) {
        List<Source.Field> keys = KeyTypes.keysOf(source);
        return Lists.map(Lists.filter(source.fields(), field -> !keys.contains(field)), Source.Field::name);
    }

    /** One for each source with folders to choose from. They are sought in the last folder, then in a few, then in all. */
    private List<Source> fittingExamples(Binding binding, Function<SourceSpec, Source> pin, FolderBindings bindings) {
        try {
            Pipeline bound = binding.bind(
                    this::foresee,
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
                    .or(() -> fittingAmong(this::unlikeFilesOf, bindings))
                    .or(() -> Optional.of(Lists.map(
                                    keyed,
                                    each -> each.choice().earlierExample().orElse(each.example())))
                            .filter(earlier -> bindings.tried(earlier).isPresent()))
                    .orElseThrow(() -> e);
        }
    }

    /** A folder that cannot be listed must not hide why the pipeline does not bind, which may be a table that is yet to come. */
    private Stream<String> unlikeFilesOf(FolderChoice choice) {
        return unlessRefused(() -> catalog.files(choice.spec).unlikeFiles()).orElse(List.of()).stream();
    }

    private Optional<List<Source>> fittingAmong(Function<FolderChoice, Stream<String>> paths, FolderBindings bindings) {
        Stream<List<Source>> guesses = Stream.of(List.of());
        for (Keyed own : keyed) {
            List<Source> examples = Lists.join(
                    List.of(own.example()),
                    readable(own.choice(), paths.apply(own.choice())).toList());
            List<Source> unlike = Lists.map(Lists.grouped(examples, FolderBindings::columnsOf), List::getFirst);
            guesses = guesses.flatMap(guess -> unlike.stream().map(each -> Lists.<Source>join(guess, List.of(each))));
        }
        return guesses.limit(MOST_GUESSES)
                .filter(guess -> bindings.tried(guess).isPresent())
                .findFirst();
    }

    private Stream<Source> readable(FolderChoice choice, Stream<String> paths) {
        return paths.flatMap(
                path -> unlessRefused(() -> catalog.files(choice.spec).example(path)).stream());
    }

    private void foresee(List<SourceSpec> specs) {
        List<SourceSpec> possible = Lists.filter(
                specs,
                spec -> !countsFiles && catalog.input().keyFoldersOf(spec).isPresent());
        catalog.foresee(Lists.filter(specs, spec -> !possible.contains(spec)));
        Parallel.map(Lists.distinct(possible), SOURCES_AT_ONCE, this::look)
                .forEach(found -> found.ifPresent(keyed::add));
        List<SourceSpec> chosen = Lists.map(keyed, Keyed::spec);
        catalog.foresee(Lists.filter(possible, spec -> !chosen.contains(spec)));
    }

    /** Empty unless it has folders of a key that the pipeline names. */
    private Optional<Keyed> look(SourceSpec spec) {
        KeyFolders folders = catalog.input().keyFoldersOf(spec).orElseThrow();
        List<String> named = unlessRefused(() -> folders.examples().findFirst())
                .flatMap(any -> any)
                .map(this::namedKeysOf)
                .orElse(List.of());
        if (named.isEmpty()) {
            return Optional.empty();
        }
        try {
            List<String> needed = catalog.input().earlierInput().get().stream()
                    .filter(folders::matches)
                    .sorted()
                    .toList();
            FolderChoice choice = new FolderChoice(spec, folders, catalog, needed);
            var _ = choice.type(named);
            return readable(choice, needed.isEmpty() ? folders.examples() : Stream.of(needed.getLast()))
                    .findFirst()
                    .or(() -> readable(choice, catalog.files(spec).unlikeFiles().stream())
                            .findFirst())
                    .map(example -> new Keyed(choice, example));
        } catch (ReckonException e) {
            // Pinning all folders will tell any other fault.
            if (e.kind().isTransient() || e.getCause() instanceof UncheckedIOException) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private List<String> namedKeysOf(String path) {
        Set<String> words = Wording.words(sql);
        return FolderKeys.keysOf(path).keySet().stream()
                .filter(key -> words.contains(Layout.keyOf(key)))
                .toList();
    }

    static boolean haveEqualColumns(Source one, Source other) {
        return FolderBindings.columnsOf(one).equals(FolderBindings.columnsOf(other))
                && one.guessesIntegers() == other.guessesIntegers();
    }
}
