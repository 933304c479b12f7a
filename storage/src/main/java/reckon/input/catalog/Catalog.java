package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import reckon.input.Database;
import reckon.input.Parallel;
import reckon.input.csv.CsvSource;
import reckon.input.csv.TextReason;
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
import reckon.input.store.Scratch;
import reckon.input.table.TableSource;
import reckon.input.table.Tables;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Spellings;

/** Pins the input of one run. Asked twice for one source, it gives the same files. Any thread may call it. */
public final class Catalog implements AutoCloseable {
    private final Machines machines;
    private final InputSite shared;
    private final String input;
    private final String warehouse;
    private final Database database = new Database(List.of());
    private final Map<SourceSpec, Source> pinned = new HashMap<>();
    private final Map<SurveyRequest, SortedMap<String, Survey>> surveyed = new HashMap<>();
    private final Map<SourceSpec, CsvAdmission> csv = new LinkedHashMap<>();
    private final Map<SourceSpec, List<AgreedFile>> examples = new HashMap<>();
    private final Map<SourceSpec, Map<String, TextOrders.Reason>> numbersAsText = new HashMap<>();
    private final Map<SourceSpec, List<AgreedFile>> delivered = new HashMap<>();
    private final List<Path> samples = new ArrayList<>();
    private Function<SourceSpec, List<PublishedFile>> published = _ -> List.of();
    private final Map<SourceSpec, TableSource> opened = new HashMap<>();
    private Optional<Tables> tables = Optional.empty();
    private Predicate<String> wanted = _ -> true;
    private Optional<Disputes> disputes = Optional.empty();

    private Catalog(Machines machines, InputSite shared, String input, String warehouse) {
        this.machines = machines;
        this.shared = shared;
        this.input = input;
        this.warehouse = warehouse;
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

    /** Says which files each source under {@code published/} has. The warehouse is never listed. */
    public synchronized void show(Function<SourceSpec, List<PublishedFile>> files) {
        published = files;
    }

    /** Leaves out the files of the input whose paths fail the test, as those that came after a run's first plan. */
    public synchronized void keepTo(Predicate<String> paths) {
        wanted = paths;
    }

    public synchronized void readTablesWith(Tables reader) {
        tables = Optional.of(reader);
    }

    /** Shares with other admissions which copies were seen to differ. */
    public synchronized void remember(Disputes known) {
        disputes = Optional.of(known);
    }

    /** Surveys sources that are about to be pinned, so that the slowest machine is waited for only once. */
    public synchronized void foresee(List<SourceSpec> specs) {
        List<SurveyRequest> requests = specs.stream()
                .filter(spec -> isOnMachines(spec) && !spec.listsRejects() && !spec.isTable())
                .distinct()
                .map(spec -> new SurveyRequest(input, spec))
                .toList();
        try {
            if (!requests.isEmpty()) {
                surveyed.putAll(machines.survey(requests));
            }
        } catch (ReckonException e) {
            // Pinning meets it again, and then it is known which source it concerns.
        }
    }

    /** How long the machines took for the first survey, in words. Empty if there was none. */
    public synchronized String account() {
        return machines.account();
    }

    /** A table's columns alone. Its files are to be pinned once it is known which of its rows are wanted. */
    public synchronized Source outline(SourceSpec table) {
        return open(table).outline();
    }

    /** Leaves out files of the table that have no passing row. */
    public synchronized Source pin(SourceSpec table, Expr filter) {
        return pinned.computeIfAbsent(table, _ -> open(table).pin(filter));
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
        if (spec.isTable()) {
            return pin(spec, Expr.Literal.TRUE);
        }
        if (spec.listsRejects()) {
            pin(spec.rejecting());
        }
        return pinned.computeIfAbsent(spec, spec.listsRejects() ? this::admitRejects : this::admit);
    }

    /** The binder's failure, with its cause if that lies in the files. */
    public synchronized ReckonException explain(ReckonException failure, String sql) {
        return CsvHints.ofBinding(failure, sql, csv.values());
    }

    /**
     * Refuses a pipeline that would read a file twice, or take a column for something else than the files hold.
     *
     * @param read its sources, with only the fields that it reads
     * @param listed whether the run names the files that a source has
     * @return the pipeline, whose scans also watch the values that could show such a mistake
     */
    public synchronized Pipeline check(
            Pipeline pipeline, List<Source> read, InputFiles files, Predicate<Source> listed) {
        for (Source source : read) {
            refuseCopies(source, listed.test(source), files);
            Conflicts.refuseColumns(
                    examples.getOrDefault(source.spec(), List.of()),
                    Set.copyOf(Lists.map(source.fields(), field -> Layout.keyOf(field.name()))));
        }
        if (numbersAsText.values().stream().anyMatch(columns -> !columns.isEmpty())) {
            new TextOrders((source, column) -> Optional.ofNullable(numbersAsText
                            .getOrDefault(pipeline.sources().get(source).spec(), Map.of())
                            .get(column)))
                    .refuseIn(pipeline);
        }
        return withSpellings(pipeline, read);
    }

    /** Adds the fields of {@link Spellings}. How a statement that runs whole uses a column is not known, so any may hold codes. */
    private Pipeline withSpellings(Pipeline pipeline, List<Source> read) {
        Map<SourceSpec, Set<String>> onlyGrouped = watch(pipeline);
        boolean anyRunsWhole = pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .anyMatch(rel ->
                        rel instanceof Rel.Opaque whole && !whole.tables().isEmpty());
        List<Source> sources = new ArrayList<>(pipeline.sources());
        for (int index = 0; index < sources.size(); index++) {
            SourceSpec spec = sources.get(index).spec();
            CsvAdmission files = csv.get(spec);
            if (files == null || (!anyRunsWhole && !onlyGrouped.containsKey(spec))) {
                continue;
            }
            Set<String> numbers = new HashSet<>();
            files.files().forEach(file -> numbers.addAll(CsvSource.detectedNumbers(file.layout())));
            Set<String> whole = new HashSet<>();
            List<Source.Field> fields = new ArrayList<>(sources.get(index).fields());
            for (Source.Field field : read.get(index).fields()) {
                String key = Layout.keyOf(field.name());
                if (numbers.contains(key) && TextOrders.reachesWholeStatement(pipeline, index, field.name())) {
                    whole.add(key);
                    fields.add(Spellings.fieldFor(field));
                } else if (numbers.contains(key)
                        && onlyGrouped.getOrDefault(spec, Set.of()).contains(key)) {
                    fields.add(Spellings.fieldFor(field));
                }
            }
            Source marked = Pins.with(pin(spec), layout -> CsvSource.forWholeStatement(layout, whole));
            sources.set(index, new Source(spec, fields, marked.files(), marked.dialect()));
            pinned.put(spec, sources.get(index));
        }
        return pipeline.withSources(sources);
    }

    /** Pins anew the sources whose values are to be held against the sample's. Returns for each the keys of those columns that meet no others. */
    private Map<SourceSpec, Set<String>> watch(Pipeline pipeline) {
        if (csv.values().stream().allMatch(source -> source.openColumns().isEmpty())) {
            return Map.of();
        }
        Map<SourceSpec, Map<String, List<String>>> watched = new HashMap<>();
        record Open(SourceSpec spec, String key, List<String> fractions) {}
        IdentityHashMap<TextOrders.Reason, Open> open = new IdentityHashMap<>();
        TextOrders uses = new TextOrders((source, column) -> {
            SourceSpec spec = pipeline.sources().get(source).spec();
            return Optional.ofNullable(csv.get(spec))
                    .map(files -> files.openColumns().get(column))
                    .map(fractions -> {
                        var reason = new TextOrders.Reason(
                                column, fractions.isEmpty() ? TextOrders.Doubt.NUMBERS : TextOrders.Doubt.CODES);
                        open.put(reason, new Open(spec, Layout.keyOf(column), fractions));
                        return reason;
                    });
        });
        uses.walk(pipeline, (reason, _) -> {
            Open column = Objects.requireNonNull(open.get(reason));
            watched.computeIfAbsent(column.spec(), _ -> new HashMap<>()).put(column.key(), column.fractions());
        });
        Map<SourceSpec, Set<String>> bySource = new HashMap<>();
        watched.forEach((spec, columns) -> {
            Set<String> onlyGrouped = new HashSet<>(columns.keySet());
            open.forEach((reason, column) -> {
                if (column.spec().equals(spec) && uses.meetsOtherValues(reason)) {
                    onlyGrouped.remove(column.key());
                }
            });
            pinned.put(spec, Pins.with(pin(spec), layout -> CsvSource.watching(layout, columns, onlyGrouped)));
            bySource.put(spec, onlyGrouped);
        });
        return bySource;
    }

    public synchronized void refuseCopies(Source source, boolean listed, InputFiles files) {
        Pins pins = new Pins(source);
        Copies.refuse(
                delivered.getOrDefault(source.spec(), List.of()),
                source.spec().format(),
                listed || source.fields().stream().anyMatch(field -> pins.isFilename(field.name())),
                files);
    }

    private Source admitRejects(SourceSpec spec) {
        boolean stores = new ReadOptions(spec.rejecting(), database).flag("store_rejects", false);
        List<AgreedFile> files =
                stores ? Objects.requireNonNull(csv.get(spec.rejecting())).rejects() : List.of();
        ReadOptions none =
                new ReadOptions(new SourceSpec(spec.format(), spec.globs(), new TreeMap<>(), false), database);
        return new Source(
                spec,
                CsvSource.REJECT_FIELDS,
                files.stream().map(AgreedFile::file).toList(),
                Pins.dialectOf(files, none, false));
    }

    private Source admit(SourceSpec spec) {
        ReadOptions options = new ReadOptions(spec, database);
        List<PublishedFile> named = spec.published()
                ? published.apply(spec).stream()
                        .distinct()
                        .sorted(Comparator.comparing(PublishedFile::path))
                        .toList()
                : List.of();
        SurveyRequest request = new SurveyRequest(rootOf(spec), spec, named);
        SortedMap<String, Survey> byMachine = isOnMachines(spec) ? surveysOf(request) : new TreeMap<>();
        disputes.filter(_ -> isOnMachines(spec)).ifPresent(known -> known.check(input, byMachine));
        List<String> holders = List.copyOf(byMachine.keySet());
        List<Survey> surveys = isOnMachines(spec) ? List.copyOf(byMachine.values()) : List.of(shared.survey(request));
        List<AgreedFile> found = AgreedFile.of(surveys, holders);
        AgreedFile.requireReadable(found, surveys, holders, spec.published() ? _ -> true : wanted);
        List<AgreedFile> files =
                spec.published() ? PublishedFile.among(found, named) : matches(Glob.allOf(spec), found);
        if (files.isEmpty()) {
            return new Source(
                    spec, SharedFields.declared(spec, options), List.of(), Pins.dialectOf(files, options, false));
        }
        if (!spec.published()) {
            Copies.refusePacked(files);
            HivePartitions.refuseHiddenKeys(files, spec);
            delivered.put(spec, files);
        }
        examples.put(
                spec,
                AgreedFile.examples(files).stream().filter(AgreedFile::hasRows).toList());
        List<AgreedFile> keyed =
                files.stream().anyMatch(AgreedFile::hasRows) ? Lists.filter(files, AgreedFile::hasRows) : files;
        List<Source.Field> partitions = HivePartitions.fieldsOf(keyed, options);

        List<Source.Field> fields = SharedFields.of(spec.format(), files, surveys, partitions, options);
        Map<String, TextOrders.Reason> misleading = new HashMap<>();
        HivePartitions.numbersAsText(keyed, partitions, options)
                .forEach((key, sentence) ->
                        misleading.put(key, new TextOrders.Reason(sentence, TextOrders.Doubt.NUMBERS)));
        numbersAsText.put(spec, misleading);
        SortedMap<String, String> dialect = new TreeMap<>();
        if (spec.format() == SourceSpec.Format.CSV) {
            CsvAdmission admission = new CsvAdmission(files, fields, options);
            csv.put(spec, admission);
            admission.reasonsForText().forEach((column, reason) -> {
                boolean respelt = reason.content() == TextReason.Content.OTHER_SPELLING;
                if (respelt || reason.content() == TextReason.Content.VALUES) {
                    misleading.put(
                            column,
                            new TextOrders.Reason(
                                    reason.sentence(column) + CsvHints.ADVICE,
                                    respelt ? TextOrders.Doubt.OTHER_SPELLING : TextOrders.Doubt.NUMBERS));
                }
            });
            admission
                    .possibleCodes()
                    .forEach((column, sentence) ->
                            misleading.put(column, new TextOrders.Reason(sentence, TextOrders.Doubt.CODES)));
            CsvHints.keep(admission, dialect);
            files = admission.files();
        }
        if (spec.published()) {
            Pins.keepChecksums(named, dialect);
        }
        dialect.putAll(Pins.dialectOf(files, options, !partitions.isEmpty()));
        return new Source(spec, fields, files.stream().map(AgreedFile::file).toList(), dialect);
    }

    private boolean isOnMachines(SourceSpec spec) {
        return machines.count() > 0 && !spec.published();
    }

    private SortedMap<String, Survey> surveysOf(SurveyRequest request) {
        return surveyed.computeIfAbsent(
                request, _ -> machines.survey(List.of(request)).get(request));
    }

    private List<AgreedFile> matches(List<Glob> globs, List<AgreedFile> found) {
        List<AgreedFile> files =
                found.stream().filter(file -> wanted.test(file.file().path())).toList();
        for (Glob glob : globs) {

            if (found.stream()
                            .noneMatch(file -> globs.size() == 1
                                    || glob.matches(file.file().path()))
                    || files.isEmpty()) {
                String where = machines.count() == 0 ? "" : " on any of the " + machines.count() + " machines";
                throw new ReckonException(
                        USAGE,
                        "No file matches '" + glob + "' under " + input + where
                                + ". Names that start with . or _ are skipped unless the path spells them out.",
                        new NoSuchFileException(input));
            }
        }
        return Copies.withoutLinked(files);
    }

    /**
     * Local Parquet files with the source's fields and a few thousand of its rows, always the same ones. They last
     * until this catalog is closed.
     */
    public List<Path> sample(Source source) {
        List<SampleRequest> requests = Sampling.requests(rootOf(source.spec()), source, sources());
        return Parallel.map(requests, Sampling.PLACES, request -> {
            InputSite.Sample sample = isOnMachines(source.spec())
                    ? machines.sample(request, requests.indexOf(request))
                    : shared.sample(request);
            Path path = Scratch.write(Scratch.newPath(".parquet"), sample.parquet());
            synchronized (samples) {
                samples.add(path);
            }
            return path;
        });
    }

    private synchronized int sources() {
        return pinned.size();
    }

    private String rootOf(SourceSpec spec) {
        return spec.published() ? warehouse : input;
    }

    @Override
    public void close() {
        database.close();
        synchronized (samples) {
            samples.forEach(Scratch::delete);
            samples.clear();
        }
    }
}
