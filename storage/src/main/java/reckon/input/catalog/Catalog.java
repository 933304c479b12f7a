package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.Database;
import reckon.input.Parallel;
import reckon.input.csv.CsvSource;
import reckon.input.pin.Pins;
import reckon.input.scan.Sampling;
import reckon.input.site.InputSite;
import reckon.input.site.InputSite.SampleRequest;
import reckon.input.site.InputSite.Survey;
import reckon.input.site.InputSite.SurveyRequest;
import reckon.input.site.Layout;
import reckon.input.site.Machines;
import reckon.input.site.RemoteSite;
import reckon.input.store.Glob;
import reckon.input.store.Store;
import reckon.input.table.TableSource;
import reckon.input.table.Tables;
import reckon.plan.Expr;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.Pinning;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.warehouse.Warehouse;

/** Pins the input of one run. Asked twice for one source, it gives the same files. Any thread may call it. */
public final class Catalog implements AutoCloseable {
    private final Machines machines;
    private final InputSite shared;
    private final String input;
    private final String warehouse;
    private final Surveys surveying;
    private final Database database = Database.borrowed();
    private final Map<SourceSpec, Source> pinned = new HashMap<>();
    private final Map<SourceSpec, List<String>> folders = new HashMap<>();
    private final Map<SourceSpec, Map<String, Type>> keyTypes = new ConcurrentHashMap<>();
    private final Map<SourceSpec, Map<String, Set<String>>> keyValues = new ConcurrentHashMap<>();
    private final Map<SourceSpec, LentTypes> lent = new HashMap<>();
    private final Map<SourceSpec, List<Source.Field>> firstFields = new ConcurrentHashMap<>();
    private boolean lends = true;
    private volatile boolean trustsGuesses;
    private final Map<SourceSpec, CsvAdmission> csv = new LinkedHashMap<>();
    private final Map<SourceSpec, UndeclaredColumns> undeclared = new HashMap<>();
    private final Map<SourceSpec, List<AgreedFile>> examples = new HashMap<>();
    private final Map<SourceSpec, List<AgreedFile>> delivered = new ConcurrentHashMap<>();
    private final Map<SourceSpec, HivePartitions.Keys> folderKeys = new ConcurrentHashMap<>();
    private EarlierRuns published = (_, _) -> List.of();
    private final Map<SourceSpec, Source> outlines = new HashMap<>();
    private final Map<SourceSpec, TableSource> opened = new HashMap<>();
    private Optional<Tables> tables = Optional.empty();
    private final RunListing listing = new RunListing();
    private @Nullable Set<String> wanted;
    private Optional<AdmittedListing> admitted = Optional.empty();
    private volatile @Nullable NavigableSet<String> admittedPaths;
    private Supplier<Collection<String>> earlierInput = List::of;
    private Optional<Future<Disputes>> disputes = Optional.empty();

    private Catalog(Machines machines, InputSite shared, String input, String warehouse) {
        this.machines = machines;
        this.shared = shared;
        this.input = input;
        this.warehouse = warehouse;
        this.surveying = new Surveys(machines, shared);
    }

    /** For input that every worker can read. */
    public static Catalog shared(InputSite site, String input, String warehouse) {
        return new Catalog(new Machines(new TreeMap<>(), 0), site, input, warehouse);
    }

    /**
     * For input on the machines' own disks.
     *
     * @param expectedFiles of all sources together, which the caller must check, since a silent machine has none
     * @param shared reads the warehouse
     */
    public static Catalog onMachines(
            SortedMap<String, RemoteSite> machines,
            int expectedFiles,
            InputSite shared,
            String input,
            String warehouse) {
        if (machines.isEmpty()) {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "No machine is up that could hold the input.");
        }
        return new Catalog(new Machines(machines, expectedFiles), shared, input, warehouse);
    }

    public synchronized void show(EarlierRuns runs) {
        published = runs;
    }

    /** Takes the listing of a run's first plan. No file that came later is opened or judged. */
    public synchronized void keepTo(Set<String> paths) {
        wanted = Set.copyOf(paths);
    }

    /** For a run that cannot be bound yet. Nothing is pinned. */
    public synchronized AdmittedListing list(List<SourceSpec> specs) {
        foresee(specs);
        SortedMap<String, AdmittedListing.File> files = new TreeMap<>();
        SortedMap<String, String> snapshots = new TreeMap<>();
        for (SourceSpec spec : specs) {
            if (spec instanceof SourceSpec.Table) {
                Tables.Snapshot snapshot = open(spec).snapshot();
                snapshots.put(snapshot.name(), snapshot.metadataFile());
            } else if (!spec.published()) {
                filesOf(spec instanceof SourceSpec.Rejects rejects ? rejects.rows() : spec, List.of())
                        .forEach(file -> files.merge(file.path(), file, AdmittedListing.File::or));
            }
        }
        return new AdmittedListing(List.copyOf(files.values()), snapshots);
    }

    /**
     * One folder can fail a whole search, which is then halved until that folder is found. A filter may still rule it out.
     *
     * @param within none for all folders
     */
    private List<AdmittedListing.File> filesOf(SourceSpec spec, List<String> within) {
        try {
            keepToFolders(spec, Optional.of(within).filter(some -> !some.isEmpty()), List.of());
            return allFilesOf(spec);
        } catch (ReckonException e) {
            if (e.kind().isTransient() || keyFoldersOf(spec).isEmpty()) {
                throw e;
            }
            List<String> parts = within;
            if (within.size() < 2) {
                String folder = within.isEmpty() ? Glob.allOf(spec).getFirst().prefix() : within.getFirst();
                Store.Level level = shared.levelOf(input, spec, folder);
                parts = level.folders();
                if (!within.isEmpty() && level.inner().isEmpty() && level.failure() == null) {
                    return Stream.ofNullable(level.file())
                            .map(AdmittedListing.File::ofUnlistedFolder)
                            .toList();
                }
            }
            int half = parts.size() / 2;
            List<AdmittedListing.File> found = Stream.of(parts.subList(0, half), parts.subList(half, parts.size()))
                    .filter(some -> !some.isEmpty())
                    .flatMap(some -> filesOf(spec, List.copyOf(some)).stream())
                    .toList();
            if (parts.isEmpty() || (within.isEmpty() && found.isEmpty())) {
                throw e;
            }
            return found;
        }
    }

    /** A file that cannot be read is let pass only in a folder that a filter may still rule out. */
    private List<AdmittedListing.File> allFilesOf(SourceSpec spec) {
        SortedMap<String, Survey> bySite = surveyAsListed(requestFor(spec));
        boolean readsAll = keyFoldersOf(spec).isEmpty();
        List<AgreedFile> found = settle(
                spec, bySite, path -> readsAll || HivePartitions.keysOf(path).isEmpty());
        return Lists.join(
                Lists.map(found, AdmittedListing.File::of),
                bySite.values().stream()
                        .flatMap(survey -> survey.unreadable().stream())
                        .filter(file -> !file.path().isEmpty())
                        .map(file -> AdmittedListing.File.unreadable(file.path()))
                        .toList());
    }

    /** Has the sources choose among what {@link #list} found, and refuses one whose files have changed since. */
    public synchronized void keepWithin(AdmittedListing first) {
        admitted = Optional.of(first);
        admittedPaths = first.paths();
    }

    /** Takes the types of the folders' keys, and those that were lent, from a run's first plan, so that a later folder has no say in them. */
    public void keepKeyTypes(List<Source> first) {
        for (Source source : Lists.filter(
                first, any -> KeyFolders.mayHave(any.spec()) && !any.files().isEmpty())) {
            keyTypes.put(source.spec(), keyTypesOf(source.spec()).detectedIn(source));
            firstFields.put(source.spec(), source.fields());
        }
    }

    /** @param paths by machine, those of its copies that the first plan has pinned */
    public synchronized void keepToCopies(Map<String, Set<String>> paths) {
        machines.keepToCopies(paths);
    }

    public synchronized void readTablesWith(Tables reader) {
        tables = Optional.of(reader);
    }

    /** For a request that repeats or rebuilds a run, which a release with fewer doubts may have admitted. */
    public void trustGuesses() {
        trustsGuesses = true;
    }

    /** Tells which files the key's run has pinned, if it has one. */
    public synchronized void recall(Supplier<Collection<String>> paths) {
        earlierInput = paths;
    }

    public synchronized Supplier<Collection<String>> earlierInput() {
        Set<String> first = wanted;
        return first == null ? earlierInput : () -> first;
    }

    private boolean runExists() {
        return !earlierInput().get().isEmpty();
    }

    /** Shares with other admissions which copies were seen to differ. Their record is fetched beside the survey. */
    public synchronized void remember(Disputes known) {
        if (machines.count() > 0) {
            disputes = Optional.of(Parallel.start("disputes", () -> {
                known.recall();
                return known;
            }));
        }
    }

    /** Surveys sources that are about to be pinned side by side, so that only the slowest is waited for. */
    public synchronized void foresee(List<SourceSpec> specs) {
        List<SurveyRequest> requests = specs.stream()
                .filter(spec -> spec instanceof SourceSpec.Files)
                .distinct()
                .map(this::requestFor)
                .toList();
        List<SurveyRequest> ofMachines = Lists.filter(requests, request -> isOnMachines(request.spec()));
        Lists.filter(requests, request -> !isOnMachines(request.spec())).forEach(surveying::begin);
        if (!ofMachines.isEmpty()) {
            surveying.beginRound(ofMachines);
        }
    }

    /** The columns of a foreseen source's first file, and no file. Empty unless they are known sooner than those of all. */
    public Optional<Source> preview(SourceSpec spec) {
        try {
            return surveying
                    .ofFirstFile(spec)
                    .filter(first -> first.files().stream().anyMatch(file -> file.rows() > 0))
                    .map(first -> {
                        ReadOptions options = new ReadOptions(spec, database);
                        List<AgreedFile> files = AgreedFile.of(List.of(first), List.of());
                        List<Source.Field> keys = HivePartitions.fieldsOf(files, options);
                        List<Source.Field> fields =
                                SharedFields.of(spec.format(), files, List.of(first), keys, options);
                        return new Source(
                                spec,
                                fields,
                                List.of(),
                                new Pinning.Outline(!trustsGuesses
                                        && UndeclaredColumns.guessIntegers(files, fields, keys, options)));
                    });
        } catch (ReckonException pinningWillTell) {
            return Optional.empty();
        }
    }

    /** As {@link #pin(SourceSpec)}, but others can be pinned while it waits. */
    public Source pinOnceSurveyed(SourceSpec spec) {
        var _ = begunOf(spec).map(Parallel::await);
        return pin(spec);
    }

    private synchronized Optional<Future<Survey>> begunOf(SourceSpec spec) {
        return surveying.begun(requestFor(spec));
    }

    private SurveyRequest requestFor(SourceSpec spec) {
        return new SurveyRequest(input, spec).within(folders.get(spec)).keptTo(wanted == null ? admittedPaths : wanted);
    }

    private Survey surveyOfAllFolders(SourceSpec spec) {
        return shared.survey(new SurveyRequest(input, spec).keptTo(admittedPaths));
    }

    /** Empty if all of its files are to be listed, whatever rows are wanted. */
    public Optional<KeyFolders> keyFoldersOf(SourceSpec spec) {
        return Optional.of(spec)
                .filter(_ -> !isOnMachines(spec) && KeyFolders.mayHave(spec))
                .map(_ -> new KeyFolders(shared, input, spec, admittedPaths, this::runExists));
    }

    /** The source as it would be with this file alone, and the types that its keys have by now. Nothing is pinned. */
    public Source example(SourceSpec spec, String path) {
        try (Catalog apart = shared(shared, input, warehouse)) {
            SourceSpec one = new SourceSpec.Files(spec.format(), List.of(Glob.escape(path)), spec.options());
            apart.keyValues.put(one, keyValues.getOrDefault(spec, Map.of()));
            apart.keyTypes.put(one, keyTypes.getOrDefault(spec, Map.of()));
            Source alone = apart.pin(one);
            return new Source(spec, alone.fields(), alone.files(), alone.pinning());
        }
    }

    /** Of all folders, a readable file for each choice of columns and of the keys' types. Nothing is pinned. */
    public List<String> unlikeFilesOf(SourceSpec spec) {
        KeyTypes types = keyTypesOf(spec);
        return Lists.map(
                Lists.grouped(
                        surveyOfAllFolders(spec).files(),
                        file -> List.of(file.layout(), types.kindOf(KeyFolders.folderOf(file.path())))),
                alike -> alike.getLast().path());
    }

    public KeyTypes keyTypesOf(SourceSpec spec) {
        return new KeyTypes(new ReadOptions(spec, database));
    }

    /**
     * Forgets what was pinned of the source. Without folders, it has them all.
     *
     * @param read the stored columns that need a type, even if these folders give them none
     */
    public synchronized void keepToFolders(SourceSpec spec, Optional<List<String>> some, List<String> read) {
        lent.remove(spec);
        if (lends && some.isPresent() && !spec.format().isText()) {
            lent.put(
                    spec,
                    new LentTypes(
                            Lists.map(read, Layout::keyOf),
                            firstFields.getOrDefault(spec, List.of()),
                            () -> surveyOfAllFolders(spec),
                            this::runExists));
        }
        some.ifPresentOrElse(chosen -> folders.put(spec, chosen), () -> folders.remove(spec));
        pinned.remove(spec);
    }

    /** A run that exists may have been lent no type at its admission. Returns whether to choose its folders again without any. */
    public synchronized boolean stopLending() {
        lends = lent.values().stream().noneMatch(LentTypes::wasAsked) || !runExists();
        return !lends;
    }

    /** Has the source pinned anew, with keys whose types also hold these values. */
    public synchronized void typeKeys(SourceSpec spec, Map<String, Set<String>> values) {
        keyValues.put(spec, Map.copyOf(values));
        pinned.remove(spec);
    }

    /** Whether the folders to which a foreseen source is kept hold none of its files. */
    public synchronized boolean findsNothing(SourceSpec spec) {
        Survey survey = surveying.ofShared(requestFor(spec));
        return survey.files().isEmpty() && survey.unreadable().isEmpty();
    }

    /** How long the machines took for the first survey, in words. Empty if there was none. */
    public synchronized String account() {
        surveying.finishRound();
        return machines.account();
    }

    /** The columns of a table, or of earlier runs. Its files are to be pinned once it is known which of its rows are wanted. */
    public synchronized Source outline(SourceSpec table) {
        return table.published()
                ? outlines.computeIfAbsent(
                        table,
                        _ -> published
                                .claimsOf(table)
                                .orElseGet(() -> earlierRuns().outline(table, published)))
                : open(table).outline();
    }

    /** Leaves out files of the table that have no passing row. */
    public synchronized Source pin(SourceSpec table, Expr filter) {
        return pinned.computeIfAbsent(
                table,
                _ -> table.published()
                        ? admitPublished(table, filter)
                        : open(table).pin(filter));
    }

    private Source admitPublished(SourceSpec spec, Expr filter) {
        if (spec instanceof SourceSpec.Claimed) {
            return outline(spec);
        }
        PublishedSources.Pinned found = earlierRuns().narrowed(outline(spec), published, filter);
        examples.put(spec, found.examples());
        return found.source();
    }

    private PublishedSources earlierRuns() {
        return new PublishedSources(warehouse, shared, database);
    }

    private TableSource open(SourceSpec table) {
        if (isOnMachines(table)) {
            throw new ReckonException(
                    USAGE, "iceberg_scan needs an input that every node can read, and not the workers' own disks.");
        }
        InputFiles files = new InputFiles(input, shared, new TreeMap<>());
        return opened.computeIfAbsent(table, _ -> new TableSource(table, tables.orElseThrow(), files, database));
    }

    public synchronized Source pin(SourceSpec spec) {
        if (spec instanceof SourceSpec.Table || spec.published()) {
            return pin(spec, Expr.Literal.TRUE);
        }
        if (spec instanceof SourceSpec.Rejects rejects) {
            pin(rejects.rows());
            return pinned.computeIfAbsent(spec, _ -> admitRejects(rejects));
        }
        return pinned.computeIfAbsent(spec, this::admit);
    }

    /** The binder's failure, with its cause if that lies in the files. */
    public synchronized ReckonException explain(ReckonException failure, String sql) {
        return CsvHints.ofBinding(failure, sql, csv.values());
    }

    /**
     * Refuses a pipeline that would take a column for something else than the files hold.
     *
     * @param read its sources, with only the fields that it reads
     */
    public synchronized void check(List<Source> read) {
        for (Source source : read) {
            Conflicts.refuseColumns(
                    examples.getOrDefault(source.spec(), List.of()),
                    Set.copyOf(Lists.map(source.fields(), field -> Layout.keyOf(field.name()))));
        }
    }

    /**
     * Refuses a new pipeline that leaves too much to a guess. A run that exists was admitted, if by a release with fewer
     * doubts, and its repeat must be answered.
     *
     * @param read its sources, with only the fields that it reads
     */
    public synchronized void requireDeclared(Pipeline pipeline, List<Source> read, String sql) {
        List<String> refusals = read.stream()
                .flatMap(source -> Stream.ofNullable(undeclared.get(source.spec()))
                        .flatMap(columns -> columns.refusals(source, pipeline.bills(), sql)))
                .toList();
        if (!refusals.isEmpty() && !trustsGuesses && !runExists()) {
            throw new ReckonException(USAGE, String.join("\n", refusals));
        }
    }

    /**
     * Refuses a source that would read a file twice.
     *
     * @param listed whether the run names the files that it has
     * @param mayPass whether the pipeline may take one of some rows of the source
     */
    public void refuseCopies(Source source, boolean listed, Predicate<InputSite.Sample> mayPass, InputFiles files) {
        Pins pins = new Pins(source);
        Copies.refuse(
                delivered.getOrDefault(source.spec(), List.of()),
                folderKeys.getOrDefault(source.spec(), HivePartitions.Keys.NONE),
                source.spec().format(),
                listed || source.fields().stream().anyMatch(field -> pins.isFilename(field.name())),
                file -> Sampling.ofShortCsv(input, source, file.path())
                        .map(request ->
                                isOnMachines(source.spec()) ? machines.sample(request, 0) : shared.sample(request))
                        .map(mayPass::test)
                        .orElse(true),
                files);
    }

    /** By path, the checksums that lie beside the files of these sources. A run that exists has pinned its versions. */
    public SortedMap<String, String> checksumsBeside(List<Source> sources) {
        SortedMap<String, String> sums = new TreeMap<>();
        sources.stream()
                .flatMap(source -> delivered.getOrDefault(source.spec(), List.of()).stream())
                .filter(file -> !file.origin().checksum().isEmpty())
                .forEach(file -> sums.put(file.file().path(), file.origin().checksum()));
        return sums.isEmpty() || runExists() ? new TreeMap<>() : sums;
    }

    private Source admitRejects(SourceSpec.Rejects spec) {
        boolean stores = new ReadOptions(spec.rows(), database).flag("store_rejects", false);
        List<AgreedFile> files =
                stores ? Objects.requireNonNull(csv.get(spec.rows())).rejects() : List.of();
        ReadOptions none =
                new ReadOptions(new SourceSpec.Files(spec.format(), spec.globs(), new TreeMap<>()), database);
        return new Source(
                spec,
                CsvSource.REJECT_FIELDS,
                files.stream().map(AgreedFile::file).toList(),
                new Pinning.Delivered(Pins.indexOf(files, none, false), List.of(), false));
    }

    /** The files that the surveys give a source, which join the run's listing. */
    private List<AgreedFile> settle(SourceSpec spec, SortedMap<String, Survey> bySite, Predicate<String> needed) {
        disputes.filter(_ -> isOnMachines(spec)).map(Parallel::await).ifPresent(known -> known.check(input, bySite));
        List<String> holders = isOnMachines(spec) ? List.copyOf(bySite.keySet()) : List.of();
        List<Survey> surveys = List.copyOf(bySite.values());
        List<AgreedFile> found = AgreedFile.of(surveys, holders);
        // A path that is none of the source's shows an incomplete delivery. A run that exists must have its repeat
        // answered.
        List<Glob> globs = Glob.allOf(spec);
        AgreedFile.requireReadable(
                found,
                surveys,
                holders,
                path -> globs.stream().anyMatch(glob -> glob.matches(path)) ? needed.test(path) : !runExists());
        admitted.ifPresent(first -> first.requireUnchangedIn(found, RunListing.searchedBy(requestFor(spec))));
        listing.add(requestFor(spec), found);
        requireMatches(globs, found);
        return found;
    }

    private Source admit(SourceSpec spec) {
        ReadOptions options = new ReadOptions(spec, database);
        SortedMap<String, Survey> bySite = surveyAsListed(requestFor(spec));
        List<Survey> surveys = List.copyOf(bySite.values());
        Links links = new Links(settle(spec, bySite, _ -> true));
        List<AgreedFile> files = links.files();
        Copies.refusePacked(files);
        HivePartitions.refuseHiddenKeys(files, spec);
        delivered.put(spec, files);
        examples.put(
                spec,
                AgreedFile.examples(files).stream().filter(AgreedFile::hasRows).toList());
        List<AgreedFile> keyed = HivePartitions.deciding(files);
        Map<String, Set<String>> others = valuesWithoutRows(spec, files);
        List<Source.Field> partitions = Lists.map(
                HivePartitions.fieldsOf(keyed, others, options),
                key -> KeyTypes.retyped(key, keyTypes.getOrDefault(spec, Map.of())));
        HivePartitions.Keys keys = HivePartitions.Keys.of(partitions, options);
        links.requireOneValue(keys);
        folderKeys.put(spec, keys);

        List<Source.Field> fields = SharedFields.of(
                spec.format(), files, surveys, partitions, options, Optional.ofNullable(lent.get(spec)));
        boolean guessesIntegers = !trustsGuesses && UndeclaredColumns.guessIntegers(files, fields, partitions, options);
        List<String> whyText = List.of();
        if (spec.format() == Format.CSV) {
            CsvAdmission admission = new CsvAdmission(files, fields, options, trustsGuesses);
            csv.put(spec, admission);
            whyText = CsvHints.whyText(admission);
            files = admission.files();
        }
        undeclared.put(
                spec,
                new UndeclaredColumns(
                        options,
                        Optional.ofNullable(csv.get(spec)),
                        HivePartitions.guessesOf(keyed, others, partitions, options)));
        Pinning pinning =
                new Pinning.Delivered(Pins.indexOf(files, options, !partitions.isEmpty()), whyText, guessesIntegers);
        return new Source(spec, fields, files.stream().map(AgreedFile::file).toList(), pinning);
    }

    /** The keys' values in folders that add no row: those of empty files, and those that are ruled out. */
    private Map<String, Set<String>> valuesWithoutRows(SourceSpec spec, List<AgreedFile> files) {
        Map<String, Set<String>> values = KeyTypes.valuesIn(files.stream()
                .filter(file -> !file.hasRows())
                .map(file -> KeyFolders.folderOf(file.file().path()))
                .toList());
        keyValues
                .getOrDefault(spec, Map.of())
                .forEach((key, more) ->
                        values.computeIfAbsent(key, _ -> new HashSet<>()).addAll(more));
        return values;
    }

    /** A survey that has met other files than the run has is made again, since all of its files have had a say in it. */
    private SortedMap<String, Survey> surveyAsListed(SurveyRequest request) {
        SortedMap<String, Survey> bySite = survey(request);
        Set<String> met = new HashSet<>();
        for (Survey survey : bySite.values()) {
            survey.files().forEach(file -> met.add(file.path()));
            survey.unreadable().forEach(file -> met.add(file.path()));
        }
        Set<String> listed = listing.pathsOf(request, met);
        return listed.equals(met) ? bySite : survey(request.keptTo(listed));
    }

    private SortedMap<String, Survey> survey(SurveyRequest request) {
        return isOnMachines(request.spec())
                ? surveying.ofMachines(request)
                : new TreeMap<>(Map.of("", surveying.ofShared(request)));
    }

    /** Every node can read a mount. */
    private boolean isOnMachines(SourceSpec spec) {
        if (machines.count() == 0 || spec.published()) {
            return false;
        }
        int mounted = Lists.filter(spec.globs(), Mounts.of(input)::has).size();
        if (mounted > 0 && mounted < spec.globs().size()) {
            throw new ReckonException(
                    USAGE,
                    "Of " + spec.globs()
                            + ", some are mounted and some on the workers' own disks. Read them apart, and add UNION ALL.");
        }
        return mounted == 0;
    }

    private void requireMatches(List<Glob> globs, List<AgreedFile> files) {
        for (Glob glob : globs) {
            // The first plan has not pinned the files that a glob found only as links to others.
            if (files.stream()
                    .noneMatch(file -> globs.size() == 1
                            || wanted != null
                            || glob.matches(file.file().path()))) {
                Mounts mounts = Mounts.of(input);
                String where = machines.count() == 0 || mounts.has(glob.prefix())
                        ? ""
                        : " on any of the " + machines.count() + " machines";
                throw new ReckonException(
                        USAGE,
                        "No file matches '" + glob + "' under " + mounts + where
                                + ". Names that start with . or _ are skipped unless the path spells them out.",
                        new NoSuchFileException(input));
            }
        }
    }

    /** The source's fields in a few thousand of its rows, always the same ones. */
    public List<InputSite.Sample> sample(Source source) {
        try {
            return samplesOf(source);
        } catch (ReckonException e) {
            // The scan of a published file says what has become of it, and whose it is.
            if (!source.spec().published() || e.kind().isTransient()) {
                throw e;
            }
            return List.of();
        }
    }

    private List<InputSite.Sample> samplesOf(Source source) {
        List<SampleRequest> requests = Sampling.requests(rootOf(source.spec()), source, sources());
        return Parallel.map(
                requests,
                Sampling.PLACES,
                request -> isOnMachines(source.spec())
                        ? machines.sample(request, requests.indexOf(request))
                        : shared.sample(request));
    }

    private synchronized int sources() {
        return pinned.size();
    }

    private String rootOf(SourceSpec spec) {
        return spec.published() ? Warehouse.rootOf(spec, warehouse) : input;
    }

    @Override
    public void close() {
        surveying.close();
        database.close();
    }
}
