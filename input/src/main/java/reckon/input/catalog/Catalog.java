package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import reckon.input.Database;
import reckon.input.Parallel;
import reckon.input.delivery.Copies;
import reckon.input.delivery.InputFiles;
import reckon.input.folders.KeyFolders;
import reckon.input.format.Layout;
import reckon.input.format.Sample;
import reckon.input.format.SampleRequest;
import reckon.input.format.Survey;
import reckon.input.pin.Pins;
import reckon.input.published.EarlierRuns;
import reckon.input.published.PublishedSources;
import reckon.input.scan.Sampling;
import reckon.input.site.InputSite;
import reckon.input.site.Machines;
import reckon.input.site.RemoteSite;
import reckon.input.table.TableSource;
import reckon.input.table.Tables;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.warehouse.Warehouse;

/** Pins the sources of one run. Asked twice for one source, it gives the same files. Any thread may call it. */
public final class Catalog implements AutoCloseable {
    /** Spark writes it even if its first task has no row. */
    private static final Pattern FIRST_PART_OF_SPARK =
            Pattern.compile("(^|/)part-00000-[-\\p{XDigit}]{36}[-.]c000\\.json$");

    private final RunInput input;
    private final String warehouse;
    private final Database database = Database.borrowed();
    /** In the order in which they were named. Reading it does not wait for a source that is being pinned. */
    private final Map<SourceSpec, RunSource> sources = Collections.synchronizedMap(new LinkedHashMap<>());

    /** If the pipeline bills, the keys of the columns that it reads of each source of text. */
    private final Map<SourceSpec, Set<String>> billed = new ConcurrentHashMap<>();

    private volatile EarlierRuns published = (_, _) -> List.of();
    private volatile Optional<Tables> tables = Optional.empty();

    private Catalog(Machines machines, InputSite shared, String input, String warehouse) {
        this.input = new RunInput(machines, shared, input);
        this.warehouse = warehouse;
    }

    /** For input that every worker can read. */
    public static Catalog shared(InputSite site, String input, String warehouse) {
        return new Catalog(new Machines(new TreeMap<>(), 0, site::makeRoom), site, input, warehouse);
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
        return new Catalog(new Machines(machines, expectedFiles, shared::makeRoom), shared, input, warehouse);
    }

    public RunInput input() {
        return input;
    }

    /** @param spec of the input's files */
    public FileSource files(SourceSpec spec) {
        return (FileSource) sources.computeIfAbsent(spec, _ -> new FileSource(spec, input, database));
    }

    public void show(EarlierRuns runs) {
        published = runs;
    }

    public void readTablesWith(Tables reader) {
        tables = Optional.of(reader);
    }

    /** The caller holds the input's lock. Opening a table or earlier runs blocks. */
    private RunSource sourceOf(SourceSpec spec) {
        RunSource source = sources.get(spec);
        if (source == null) {
            source = switch (spec) {
                case SourceSpec.Files _, SourceSpec.TableFiles _ -> files(spec);
                case SourceSpec.Rejects rejects -> new RunSource.OfRejects(rejects, files(rejects.rows()), database);
                case SourceSpec.Table table -> new RunSource.OfTable(open(table));
                case SourceSpec.Published _, SourceSpec.Claimed _ ->
                    new RunSource.OfRuns(spec, published, new PublishedSources(warehouse, input.shared(), database));
            };
            sources.put(spec, source);
        }
        return source;
    }

    private TableSource open(SourceSpec.Table table) {
        if (input.isOnMachines(table)) {
            throw new ReckonException(
                    USAGE, "iceberg_scan needs an input that every node can read, and not the workers' own disks.");
        }
        InputFiles files = new InputFiles(input.root(), input.shared(), new TreeMap<>());
        return new TableSource(table, tables.orElseThrow(), files, database, input::noteLeftOut);
    }

    private <T extends RunSource> List<T> all(Class<T> kind) {
        return List.copyOf(sources.values()).stream()
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }

    private Optional<FileSource.Admitted> admitted(Source source) {
        return sources.get(source.spec()) instanceof FileSource files ? files.lastAdmitted() : Optional.empty();
    }

    /** For a run that cannot be bound yet. Nothing is pinned. */
    public AdmittedListing list(List<SourceSpec> specs) {
        SortedMap<String, AdmittedListing.File> files = new TreeMap<>();
        SortedMap<String, String> snapshots = new TreeMap<>();
        synchronized (input) {
            foresee(specs);
            for (SourceSpec spec : Lists.filter(specs, any -> !any.published())) {
                SourceSpec listed = spec instanceof SourceSpec.Rejects rejects ? rejects.rows() : spec;
                if (sourceOf(listed) instanceof RunSource.OfTable table) {
                    snapshots.put(table.snapshot().name(), table.snapshot().metadataFile());
                } else {
                    new WaitingFiles(listed, files(listed), input)
                            .filesOf(List.of())
                            .forEach(file -> files.merge(file.path(), file, AdmittedListing.File::or));
                }
            }
        }
        return new AdmittedListing(List.copyOf(files.values()), snapshots);
    }

    /** Takes the types of the folders' keys, and those that were lent, from a run's first plan, so that a later folder has no say in them. */
    public void keepKeyTypes(List<Source> first) {
        Lists.filter(
                        first,
                        any -> KeyFolders.mayHave(any.spec()) && !any.files().isEmpty())
                .forEach(source -> files(source.spec()).keepTypesOf(source));
    }

    /** A run that exists may have been lent no type at its admission. Returns whether to choose its folders again without any. */
    public boolean stopLending() {
        synchronized (input) {
            boolean stops = all(FileSource.class).stream().anyMatch(FileSource::hasBorrowed) && input.runExists();
            if (stops) {
                all(FileSource.class).forEach(FileSource::stopBorrowing);
            }
            return stops;
        }
    }

    /** Surveys sources that are about to be pinned side by side, so that only the slowest is waited for. */
    public void foresee(List<SourceSpec> specs) {
        synchronized (input) {
            input.begin(specs.stream()
                    .filter(SourceSpec.Files.class::isInstance)
                    .distinct()
                    .map(spec -> files(spec).request())
                    .toList());
        }
    }

    /** The columns of a foreseen source's first file, and no file. Empty unless they are known sooner than those of all. */
    public Optional<Source> preview(SourceSpec spec) {
        try {
            return input.surveys()
                    .ofFirstFile(spec)
                    .filter(first -> first.files().stream().anyMatch(file -> file.rows() > 0))
                    .map(first -> files(spec).preview(first));
        } catch (ReckonException pinningWillTell) {
            return Optional.empty();
        }
    }

    /** As {@link #pin(SourceSpec)}, but others can be pinned while it waits. */
    public Source pinOnceSurveyed(SourceSpec spec) {
        Optional<Future<Survey>> begun;
        synchronized (input) {
            begun = sources.get(spec) instanceof FileSource files
                    ? input.surveys().begun(files.request())
                    : Optional.empty();
        }
        var _ = begun.map(Parallel::await);
        return pin(spec);
    }

    /** The columns of a table, or of earlier runs. Its files are to be pinned once it is known which of its rows are wanted. */
    public Source outline(SourceSpec spec) {
        synchronized (input) {
            return sourceOf(spec).outline();
        }
    }

    public Source pin(SourceSpec spec) {
        return pin(spec, Expr.Literal.TRUE);
    }

    /** Leaves out the files of a table, or of earlier runs, that have no passing row. */
    public Source pin(SourceSpec spec, Expr filter) {
        synchronized (input) {
            return asBilled(sourceOf(spec).pin(filter));
        }
    }

    /**
     * Has a pipeline that bills read its texts strictly, here and wherever they are pinned from now on. A run that is repeated or
     * rebuilt may have been admitted without that.
     *
     * @param read gives its sources, with only the fields that it reads
     */
    public Pipeline withStrictTexts(Pipeline pipeline, Supplier<List<Source>> read) {
        if (!pipeline.bills()
                || pipeline.sources().stream()
                        .noneMatch(source -> source.spec().format().isText())) {
            return pipeline;
        }
        ReadKeys used = new ReadKeys(pipeline);
        for (Source source : Lists.filter(read.get(), any -> any.spec().format().isText())) {
            Set<String> keys = billed.computeIfAbsent(source.spec(), _ -> ConcurrentHashMap.newKeySet());
            if (!input.trustsGuesses()) {
                source.fields().forEach(field -> keys.addAll(used.of(source.spec(), field.name())));
            }
        }
        return pipeline.withSources(Lists.map(pipeline.sources(), this::asBilled));
    }

    private Source asBilled(Source source) {
        Set<String> read = billed.get(source.spec());
        return read == null ? source : Pins.withDialects(source, dialect -> dialect.forBilling(read));
    }

    /**
     * Refuses a text of zero bytes, which a failed upload leaves, unless its sender has said that it is so.
     *
     * @param isVouchedFor whether the run's list has a path's size or checksum
     */
    public void refuseEmptyTexts(Source source, Predicate<String> isVouchedFor) {
        admitted(source).filter(_ -> source.spec().format().isText()).stream()
                .flatMap(found -> found.delivered().stream())
                .filter(file ->
                        file.file().bytes() == 0 && file.origin().checksum().isEmpty())
                .map(file -> file.file().path())
                .filter(path -> !isVouchedFor.test(path)
                        && !FIRST_PART_OF_SPARK.matcher(path).find())
                .findFirst()
                .filter(_ -> !input.trustsGuesses() && !input.runExists())
                .ifPresent(path -> {
                    throw new ReckonException(
                            ReckonException.Kind.DATA,
                            path
                                    + " has zero bytes, as after a failed upload. Deliver it again. If it is meant to be empty,"
                                    + " have it sent with a line feed, list its size or checksum, or leave it out with --exclude.");
                });
    }

    /** The binder's failure, with its cause if that lies in the files. */
    public ReckonException explain(ReckonException failure, String sql) {
        synchronized (input) {
            List<FileSource.Admitted> admitted = all(FileSource.class).stream()
                    .flatMap(files -> files.lastAdmitted().stream())
                    .toList();
            return Hints.ofBinding(failure, sql, admitted);
        }
    }

    /**
     * Refuses a pipeline that would take a column for something else than the files hold.
     *
     * @param read its sources, with only the fields that it reads
     */
    public void check(List<Source> read) {
        synchronized (input) {
            for (Source source : read) {
                RunSource known = sources.get(source.spec());
                Conflicts.refuseColumns(
                        known == null ? List.of() : known.examples(),
                        Set.copyOf(Lists.map(source.fields(), field -> Layout.keyOf(field.name()))));
            }
        }
    }

    /**
     * Refuses a new pipeline that leaves too much to a guess. A run that exists was admitted, if by a release with fewer
     * doubts, and its repeat must be answered.
     *
     * @param read its sources, with only the fields that it reads
     */
    public void requireDeclared(Pipeline pipeline, List<Source> read, String sql) {
        List<String> refusals = read.stream()
                .flatMap(source -> admitted(source).stream()
                        .flatMap(found -> found.undeclared().refusals(source, pipeline.bills(), sql)))
                .toList();
        refusals = refusals.isEmpty() ? refusalsOfMeetingCodes(pipeline) : refusals;
        if (!refusals.isEmpty() && !input.trustsGuesses() && !input.runExists()) {
            throw new ReckonException(USAGE, String.join("\n", refusals));
        }
    }

    private List<String> refusalsOfMeetingCodes(Pipeline pipeline) {
        List<MeetingCodes.Padded> codes = MeetingCodes.in(
                pipeline,
                (source, column) ->
                        admitted(source).flatMap(found -> found.undeclared().paddingOf(column)));
        return Lists.map(
                codes,
                code -> admitted(code.source()).orElseThrow().undeclared().refusalOf(code));
    }

    /**
     * Refuses a source that would read a file twice.
     *
     * @param listed whether the run names the files that it has
     * @param mayPass whether the pipeline may take one of some rows of the source
     */
    public void refuseCopies(Source source, boolean listed, Predicate<Sample> mayPass, InputFiles files) {
        Pins pins = new Pins(source);
        var shortTexts = Sampling.ofShortTexts(input.root(), source);
        try {
            admitted(source)
                    .ifPresent(found -> Copies.refuse(
                            found.delivered(),
                            found.keys(),
                            source.spec().format(),
                            listed || source.fields().stream().anyMatch(field -> pins.isFilename(field.name())),
                            file -> shortTexts
                                    .apply(file.path())
                                    .map(request -> mayPass.test(input.sample(source.spec(), request, 0)))
                                    .orElse(true),
                            files));
        } catch (ReckonException refusal) {
            throw input.noted(refusal);
        }
    }

    /** By path, the checksums that lie beside the files of these sources. A run that exists has pinned its versions. */
    public SortedMap<String, String> checksumsBeside(List<Source> sources) {
        SortedMap<String, String> sums = new TreeMap<>();
        sources.stream()
                .flatMap(source -> admitted(source).stream())
                .flatMap(found -> found.delivered().stream())
                .filter(file -> !file.origin().checksum().isEmpty())
                .forEach(file -> sums.put(file.file().path(), file.origin().checksum()));
        return sums.isEmpty() || input.runExists() ? new TreeMap<>() : sums;
    }

    /** The source's fields in a few thousand of its rows, always the same ones. */
    public List<Sample> sample(Source source) {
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

    private List<Sample> samplesOf(Source source) {
        int pinned;
        synchronized (input) {
            pinned = Lists.filter(all(RunSource.class), RunSource::isPinned).size();
        }
        String root = source.spec().published() ? Warehouse.rootOf(source.spec(), warehouse) : input.root();
        List<SampleRequest> requests = Sampling.requests(root, source, pinned);
        return Parallel.map(
                requests, Sampling.PLACES, request -> input.sample(source.spec(), request, requests.indexOf(request)));
    }

    @Override
    public void close() {
        input.surveys().close();
        database.close();
    }
}
