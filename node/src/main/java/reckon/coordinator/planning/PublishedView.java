package reckon.coordinator.planning;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import reckon.input.pin.PublishedFile;
import reckon.input.published.EarlierRuns;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.plan.Comparisons;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Project;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.TableOutline;
import reckon.plan.index.IndexHistory;
import reckon.planner.rewrite.RowSources;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/** What {@code published/} shows to one request: the ledger says which runs, and their manifests which files. */
public final class PublishedView implements EarlierRuns {
    private static final int PARALLEL_READS = 16;
    /** Every table has it, even without rows. */
    private static final String FIRST_FILE = "part-00000.parquet";

    /** What a source has found under one of its paths. */
    public record Columns(PublishedPath path, List<Source.Field> fields) {}

    private PublishedRuns runs;
    private final Warehouse warehouse;
    private final @Nullable String key;
    private @Nullable String replaces;
    private Function<String, IndexHistory> histories;
    private final Map<String, List<PublishedFile>> filesByKey = new ConcurrentHashMap<>();
    private final Set<String> fruitful = new HashSet<>();
    private final Set<String> empty = new ConcurrentSkipListSet<>();
    private final Set<String> unusedIndexes = new ConcurrentSkipListSet<>();
    private final Map<SourceSpec, List<Source.Field>> fieldsBySource = new ConcurrentHashMap<>();
    private @Nullable ComparedRuns compared;
    private boolean buildsClaims;
    private List<Run> gone = List.of();
    private @Nullable Run rebuilt;

    /** @param key null if the request has none, as for {@code explain} */
    public PublishedView(PublishedRuns runs, Warehouse warehouse, @Nullable String key, @Nullable String replaces) {
        histories = index -> runs.indexes().history(index, key, replaces);
        this.runs = runs;
        this.warehouse = warehouse;
        this.key = key;
        this.replaces = replaces;
    }

    /** Of the project that the replaced run is in. */
    public static PublishedView of(Warehouse warehouse, @Nullable String replaces) {
        return of(warehouse, Project.NONE, replaces);
    }

    /** Without a ledger, the warehouse's own records stand in for it. */
    public static PublishedView of(Warehouse warehouse, String project, @Nullable String replaces) {
        LedgerState ledger = new LedgerState();
        var _ = ledger.apply(0, 0, new Command.CatchUp(warehouse.receipts()));
        var _ = ledger.apply(
                1, 0, new Command.Amend(new Logbook(warehouse).read(null).amendments(), null));
        String place = project.isEmpty() && replaces != null ? ledger.view().ownerOf(replaces) : project;
        return new PublishedView(ledger.view().published(place), warehouse, null, replaces);
    }

    public String project() {
        return runs.project();
    }

    /** For an adoption, which compares no keys and may be there to replace claims that are lost. */
    public PublishedView withoutClaims() {
        histories = index -> new IndexHistory(index, runs.indexes().columnsOf(index), List.of(), null, List.of());
        return this;
    }

    /** For a run that builds claims, which sees these in place of the standing ones. */
    public void show(Function<String, IndexHistory> byIndex) {
        histories = byIndex;
        buildsClaims = true;
    }

    /** For a rebuilt run, which sees these runs as it did then. It finds its own tables only by its exact key. */
    public PublishedView asSeenBy(Run reader, PublishedRuns then, List<Run> gone) {
        this.gone = gone;
        runs = then;
        replaces = reader.key();
        return this;
    }

    /** The request computes this run's keys again, and so reads the folders and snapshots that it read. */
    public void rebuild(Run run) {
        rebuilt = run;
    }

    Optional<Run> rebuilt() {
        return Optional.ofNullable(rebuilt);
    }

    boolean isRepeat() {
        return runs.find(key).isPresent();
    }

    /** Whether the request repeats or rebuilds a run, which keeps the rules that it was admitted under. */
    boolean concernsAnEarlierRun() {
        return isRepeat() || buildsClaims || rebuilt != null;
    }

    boolean buildsClaims() {
        return buildsClaims;
    }

    /** Lets the request read runs and trials by their ids. */
    public void compare(ComparedRuns byId) {
        compared = byId;
    }

    public IndexHistory history(String index) {
        IndexHistory history = histories.apply(index);
        if (history.columns().isEmpty()) {
            unusedIndexes.add(index);
        }
        return history;
    }

    public PublishedRuns runs() {
        return runs;
    }

    public Warehouse warehouse() {
        return warehouse;
    }

    /** A file that two paths match is there twice, and is read once. */
    @Override
    public List<PublishedFile> filesOf(SourceSpec spec, Predicate<TableOutline> wanted) {
        return filesOf(spec, wanted, wanted);
    }

    @Override
    public List<PublishedFile> examplesOf(SourceSpec spec) {
        Set<List<Object>> seen = new HashSet<>();
        List<PublishedFile> files = filesOf(spec, sum -> !seen.contains(sum.kind()), table -> seen.add(table.kind()));
        boolean isOneTable =
                Lists.grouped(files, file -> List.of(file.key(), file.written().table()))
                                .size()
                        < 2;
        Map<List<Object>, String> firstPaths = isOneTable || compared != null ? Map.of() : firstPathByKind(spec);
        return files.stream()
                .sorted(Comparator.comparing((PublishedFile file) ->
                                kindOf(file).map(firstPaths::get).orElse(file.path()))
                        .thenComparing(PublishedFile::path))
                .toList();
    }

    private Optional<List<Object>> kindOf(PublishedFile file) {
        return runs.find(file.key()).stream()
                .flatMap(run -> run.profile().contents().stream())
                .filter(table -> table.table().equals(file.written().table()))
                .findFirst()
                .map(TableOutline::kind);
    }

    /** It opens no run, since the oldest may be retired at any time. */
    private Map<List<Object>, String> firstPathByKind(SourceSpec spec) {
        List<PublishedPath> paths =
                Lists.filter(Lists.map(spec.globs(), runs::pathOf), path -> path.matchesFile(FIRST_FILE));
        Map<List<Object>, String> first = new HashMap<>();
        for (Run run : runs.shownTo(paths, replaces)) {
            for (TableOutline table : run.profile().contents()) {
                if (paths.stream()
                        .anyMatch(path -> runs.keysShowing(run, path, replaces).stream()
                                .anyMatch(shownAs -> path.matches(shownAs, table.table())))) {
                    first.merge(
                            table.kind(),
                            run.key() + "/" + table.table() + "/" + FIRST_FILE,
                            BinaryOperator.minBy(String::compareTo));
                }
            }
        }
        return first;
    }

    private List<PublishedFile> filesOf(
            SourceSpec spec, Predicate<TableOutline> wantedSum, Predicate<TableOutline> wanted) {
        if (compared != null) {
            return compared.filesOf(Comparisons.tableOf(spec).orElseThrow());
        }
        List<PublishedPath> paths = Lists.map(spec.globs(), runs::pathOf);
        paths.forEach(this::refuseIfRetired);
        List<Run> standing = runs.shownTo(paths, replaces);
        List<Run> shown = gone.isEmpty() ? standing : Lists.filter(standing, run -> !gone.contains(run));
        List<PublishedPath> sureOfAFile = Lists.filter(paths, path -> path.matchesFile(FIRST_FILE));
        List<Run> chosen = new ArrayList<>();
        for (RunGroups.Group group : RunGroups.of(shown).reversed()) {
            if (paths.stream()
                    .anyMatch(path -> !sureOfAFile.contains(path)
                            || !fruitful.contains(path.toString())
                            || group.mayHave(sum -> path.mayMatchTable(sum.table()) && wantedSum.test(sum)))) {
                chosen.addAll(Lists.filter(group.runs().reversed(), run -> isWanted(run, paths, sureOfAFile, wanted)));
            }
        }
        List<Run> opened = chosen.reversed().stream()
                .gather(Gatherers.mapConcurrent(PARALLEL_READS, this::withManifestRead))
                .toList();
        List<PublishedFile> files = new ArrayList<>();
        for (Run run : opened) {
            for (PublishedFile file : filesOf(run)) {
                files.addAll(Collections.nCopies(timesMatched(run, file, paths), file));
            }
        }
        if (shown.isEmpty() || (files.isEmpty() && opened.size() == shown.size())) {
            empty.addAll(spec.globs());
        }
        return files;
    }

    /** Which of a table's files there are, only its manifest tells. */
    private boolean isWanted(
            Run run, List<PublishedPath> paths, List<PublishedPath> sureOfAFile, Predicate<TableOutline> wanted) {
        boolean isWanted = RunGroups.lacksAnOutline(run);
        for (PublishedPath path : paths) {
            for (String shownAs : runs.keysShowing(run, path, replaces)) {
                for (TableOutline table : run.profile().contents()) {
                    if (path.matches(shownAs, table.table())) {
                        boolean hasFile = sureOfAFile.contains(path);
                        isWanted |= !hasFile || wanted.test(table);
                        if (hasFile) {
                            fruitful.add(path.toString());
                        }
                    } else {
                        isWanted |= path.matchesButForCase(shownAs, table.table()) && wanted.test(table);
                    }
                }
            }
        }
        return isWanted;
    }

    /** The ids of the runs whose files the request may read. */
    public List<String> opened() {
        return compared != null
                ? compared.opened()
                : filesByKey.keySet().stream()
                        .flatMap(opened -> runs.find(opened).stream())
                        .map(Run::id)
                        .toList();
    }

    /** The paths of its sources without a file, if one of these runs is to publish something under them. */
    public List<String> awaitedFrom(List<Run> open) {
        return empty.stream()
                .filter(glob -> open.stream().anyMatch(run -> runs.wouldShow(run, runs.pathOf(glob))))
                .toList();
    }

    /** Notes the columns of a source of earlier runs. It has none if it fails, as for a declared column that no run has. */
    Source outline(SourceSpec spec, Function<SourceSpec, Source> catalog) {
        if (!spec.published() || spec instanceof SourceSpec.Claimed || compared != null || buildsClaims) {
            return catalog.apply(spec);
        }
        fieldsBySource.put(spec, List.of());
        Source source = catalog.apply(spec);
        fieldsBySource.put(spec, source.fields());
        return source;
    }

    public List<Columns> columnsRead() {
        return fieldsBySource.entrySet().stream()
                .flatMap(read ->
                        read.getKey().globs().stream().map(glob -> new Columns(runs.pathOf(glob), read.getValue())))
                .toList();
    }

    /** The indexes that the request has asked for, and that one of these runs may be the first to declare. */
    public List<String> indexesAwaitedFrom(List<Run> open) {
        return Lists.filter(
                List.copyOf(unusedIndexes),
                index -> open.stream()
                        .anyMatch(run -> run.isUnplanned()
                                || run.profile().use().declared().contains(index)));
    }

    private Run withManifestRead(Run run) {
        var _ = filesOf(run);
        return run;
    }

    private List<PublishedFile> filesOf(Run run) {
        List<PublishedFile> files = filesByKey.get(run.key());
        if (files == null) {
            files = PublishedFile.allOf(warehouse, run.key(), run.id());
            filesByKey.put(run.key(), files);
        }
        return files;
    }

    /** A replacement that the source reads under its own key does not also stand in for another. */
    private int timesMatched(Run run, PublishedFile file, List<PublishedPath> paths) {
        String table = file.written().table();
        String name = file.path().substring(file.path().lastIndexOf('/') + 1);
        int times = 0;
        boolean matched = false;
        boolean otherCase = false;
        for (PublishedPath path : paths) {
            for (String shownAs : path.matchesFile(name) ? runs.keysShowing(run, path, replaces) : List.<String>of()) {
                if (path.matches(shownAs, table)) {
                    fruitful.add(path.toString());
                    matched = true;
                    times += shownAs.equals(run.key()) ? 1 : 0;
                }
                otherCase |= path.matchesButForCase(shownAs, table);
            }
        }
        if (otherCase && !matched) {
            throw new ReckonException(
                    USAGE,
                    "Run '%s' published its table as %s, and paths mind the case of letters. List that spelling too."
                            .formatted(run.key(), table));
        }
        return matched ? Math.max(1, times) : 0;
    }

    private void refuseIfRetired(PublishedPath path) {
        for (String named : path.namedKeys()) {
            if (runs.find(named)
                    .filter(run -> run.retention() != Retention.KEPT)
                    .isPresent()) {
                throw new ReckonException(USAGE, "Run '" + named + "' has been retired, so its tables cannot be read.");
            }
        }
    }

    /** Before the first night a path matches nothing. So does a misspelt one, for ever, and every row is billed again. */
    void checkSpelling(Pipeline pipeline) {
        List<String> tables = pipeline.steps().stream()
                .filter(step -> step.role() == Pipeline.Role.OUTPUT)
                .map(Pipeline.Step::name)
                .toList();
        List<String> globs = Planning.publishedPaths(pipeline.sources());
        if (globs.isEmpty()) {
            return;
        }
        checkKey(globs, tables);
        List<List<PublishedPath>> readers = RowSources.of(pipeline).stream()
                .map(index -> pathsOf(pipeline.sources().get(index)))
                .toList();
        checkStandIns(readers);
        // The repeat of a key reads nothing.
        if (!isRepeat()) {
            readers.forEach(reader -> new StrayCorrections(runs).requireNoneUnder(reader, replaces));
        }
        for (String glob : globs) {
            PublishedPath path = runs.pathOf(glob);
            if (fruitful.contains(path.toString())) {
                continue;
            }
            if (!path.matchesFile(FIRST_FILE)) {
                throw new ReckonException(
                        USAGE,
                        "Nothing is published under %s. A table's files are named like %s, so end the path with *.parquet."
                                .formatted(path, FIRST_FILE));
            }
            if (!matchesOwn(path, tables)
                    && runs.all().stream()
                            .noneMatch(run -> runs.wouldShow(run, path) && !runs.shows(run, path, replaces))) {
                empty.add(glob);
                throw new ReckonException(
                        USAGE,
                        ("Nothing is published under %s, and it would not match this run's key and tables either."
                                        + " Check its spelling.")
                                .formatted(path));
            }
        }
    }

    private List<PublishedPath> pathsOf(Source source) {
        return Lists.map(Planning.publishedPaths(List.of(source)), runs::pathOf);
    }

    /** Two readers that would share no run must not both show a replacement, each under one of its keys. */
    private void checkStandIns(List<List<PublishedPath>> readers) {
        for (Run run : runs.corrections()) {
            for (String table : run.profile().tables()) {
                List<Set<String>> shown = readers.stream()
                        .map(paths -> paths.stream()
                                .flatMap(path -> runs.keysShowing(run, path, replaces).stream()
                                        .filter(as -> path.matches(as, table)))
                                .collect(Collectors.toSet()))
                        .filter(keys -> !keys.isEmpty())
                        .toList();
                if (shown.stream().anyMatch(one -> shown.stream().anyMatch(two -> Collections.disjoint(one, two)))) {
                    throw new ReckonException(
                            USAGE,
                            ("Run '%s' stands in for '%s', so its table %s would be read twice, once under each key. List both"
                                            + " paths in one reader, which counts it once, or in each reader.")
                                    .formatted(run.key(), run.profile().replaces(), table));
                }
            }
        }
    }

    /** If earlier nights of this pipeline find each other's tables, later ones must find this one's too. */
    private void checkKey(List<String> globs, List<String> tables) {
        List<PublishedPath> paths = globs.stream().map(runs::pathOf).toList();
        if (paths.stream().anyMatch(path -> matchesOwn(path, tables))) {
            return;
        }
        for (Run run : runs.all().reversed()) {
            if (run.profile().reads().equals(globs) && run.profile().tables().equals(tables)) {
                for (PublishedPath path : paths) {
                    if (runs.wouldShow(run, path)) {
                        throw new ReckonException(
                                USAGE,
                                ("The key '%s' does not match %s, as '%s' of the same pipeline does, so later nights would"
                                                + " not see its rows and could bill them again. Use a key that matches, or widen the path.")
                                        .formatted(key, path, run.key()));
                    }
                }
            }
        }
    }

    /** Whether later runs would find one of the request's own tables under the path. */
    private boolean matchesOwn(PublishedPath path, List<String> tables) {
        return key == null
                || runs.keysOf(key, replaces, path).stream()
                        .anyMatch(own -> tables.stream().anyMatch(table -> path.matches(own, table)));
    }
}
