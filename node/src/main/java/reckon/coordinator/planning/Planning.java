package reckon.coordinator.planning;

import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.api.ApiJson;
import reckon.api.PipelineRequest;
import reckon.coordinator.member.Laps;
import reckon.iceberg.scan.IcebergTables;
import reckon.input.Parallel;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.site.InputSite;
import reckon.plan.ExpectedFile;
import reckon.plan.Mounts;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.index.Claims;
import reckon.plan.index.Histories;
import reckon.plan.night.InputRecord;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;
import reckon.planner.driver.ReadFields;
import reckon.planner.driver.Rewriter;
import reckon.planner.driver.ScanFilters;
import reckon.planner.explain.Explanation;
import reckon.planner.stage.Planned;
import reckon.sample.EarlySamples;
import reckon.sample.SampleTable;
import reckon.sample.SampleTables;
import reckon.sample.SampledStatistics;
import reckon.sql.apart.Binders;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.RejectTable;
import tools.jackson.databind.node.ObjectNode;

/** A request with its SQL bound and its input pinned, ready to be planned. */
public record Planning(Pipeline pipeline, Statistics statistics, PlanOptions options) {
    /** Samples are read while the work runs, and the catalog is closed after it. */
    public static <T> T with(
            PipelineRequest request,
            Instant now,
            Catalog catalog,
            InputSite site,
            PublishedView published,
            PlanOptions.Cluster cluster,
            Function<Planning, T> work) {
        catalog.readTablesWith(new IcebergTables(Optional::empty));
        return with(
                request,
                now,
                catalog,
                new InputFiles(request.root(), site, new TreeMap<>()),
                published,
                cluster,
                new Laps(),
                UnaryOperator.identity(),
                work);
    }

    /** @param withStoredRows adds what the shelf has, beside the samples */
    static <T> T with(
            PipelineRequest request,
            Instant now,
            Catalog catalog,
            InputFiles input,
            PublishedView published,
            PlanOptions.Cluster cluster,
            Laps laps,
            UnaryOperator<Pipeline> withStoredRows,
            Function<Planning, T> work) {
        try (catalog;
                SampleTables tables = new SampleTables(catalog::sample);
                EarlySamples<SampleTable> samples = new EarlySamples<>(request.sql(), tables::of)) {
            PlanOptions options = RequestedOptions.of(request, cluster);
            Delivery delivery = new Delivery(input, request.expect());
            BindSettings settings = open(request, now, catalog, published);
            Pipeline pipeline = laps.time(
                    "binding", () -> bind(request, settings, catalog, published, samples::begin, delivery, laps));
            laps.note(catalog.input().account());
            published.checkSpelling(pipeline);
            MissingFiles.refuse(pipeline, catalog, request.timeZone());
            delivery.requireAsListed(pipeline.sources(), catalog.checksumsBeside(pipeline.sources()));
            requireCounted(request, delivery, pipeline.sources());
            // An adoption runs only a part of its pipeline.
            if (!published.buildsClaims()) {
                catalog.input().requireExclusionsToName(delivery);
                if (published.isRepeat()) {
                    delivery.requireDataRead(pipeline.sources());
                } else {
                    delivery.requireAllRead(ReadFields.usedSources(pipeline));
                }
                requireMountsRead(request, pipeline.sources());
            }
            List<Source> read = ReadFields.of(pipeline);
            Future<List<Source>> withoutCopies = Parallel.start("copies", () -> {
                refuseCopies(pipeline, read, catalog, delivery, input);
                return read;
            });
            try {
                catalog.check(read);
                catalog.requireDeclared(pipeline, read, request.sql());
                Pipeline checked = delivery.withComparedCopies(pipeline);
                // It rewrites the plan, so it stays on the thread that has the budget. Early samples are under way.
                Pipeline shelved =
                        options.enabled(Rule.REUSE) ? laps.time("shelf", () -> withStoredRows.apply(checked)) : checked;
                try (SampledStatistics statistics =
                        laps.time("samples", () -> SampledStatistics.of(read, samples::of))) {
                    return laps.time("planning", () -> work.apply(new Planning(shelved, statistics, options)));
                }
            } finally {
                var _ = laps.time("copies", () -> Parallel.await(withoutCopies));
            }
        }
    }

    /** Binds and pins as a run would, but asks for no file that has yet to come. The catalog is closed after it. */
    static Arrived arrived(
            PipelineRequest request, Instant now, Catalog catalog, InputFiles input, PublishedView published) {
        try (catalog) {
            BindSettings settings = open(request, now, catalog, published);
            Pipeline pipeline = bind(
                    request,
                    settings,
                    catalog,
                    published,
                    source -> source,
                    new Delivery(input, List.of()),
                    new Laps());
            requireMountsRead(request, pipeline.sources());
            List<Source> read = ReadFields.of(pipeline);
            catalog.check(read);
            catalog.requireDeclared(pipeline, read, request.sql());
            Pipeline stable = Rewriter.withStableScans(pipeline);
            return new Arrived(
                    stable.sources(),
                    catalog.checksumsBeside(pipeline.sources()),
                    input,
                    cluster -> PlanningThread.callWithinBudget(() -> {
                        try (SampledStatistics statistics = SampledStatistics.open(read, catalog::sample)) {
                            return Planner.plan(stable, statistics, RequestedOptions.of(request, cluster))
                                    .plan();
                        }
                    }));
        }
    }

    /** Shows the catalog the earlier runs. */
    private static BindSettings open(PipelineRequest request, Instant now, Catalog catalog, PublishedView published) {
        StandingClaims claims = new StandingClaims(published);
        catalog.show(claims);
        if (published.concernsAnEarlierRun()) {
            catalog.input().trustGuesses();
        }
        return new BindSettings(
                request.variables(),
                now,
                request.timeZone(),
                new Histories(claims::history, request.waivers(), published.buildsClaims(), published.isRepeat()));
    }

    /** Refuses an empty text, and a file that came twice unless the pipeline takes none of its rows. It is the last check that reads files. */
    public static void refuseCopies(
            Pipeline pipeline, List<Source> read, Catalog catalog, Delivery delivery, InputFiles input) {
        try (SampleTables tables = new SampleTables(catalog::sample)) {
            for (Source source : read) {
                catalog.refuseEmptyTexts(source, delivery::describes);
                catalog.refuseCopies(
                        source,
                        delivery.isListed(source),
                        rows -> tables.mayPass(source, rows, new ScanFilters(pipeline).of(read.indexOf(source))),
                        input);
            }
        }
        delivery.requireUntouched(read);
    }

    private static Pipeline bind(
            PipelineRequest request,
            BindSettings settings,
            Catalog catalog,
            PublishedView published,
            UnaryOperator<Source> onPinned,
            Delivery delivery,
            Laps laps) {
        try {
            String sql = RejectTable.addTo(
                    request.sql(), Objects.requireNonNullElse(request.maxRejects(), RejectTable.DEFAULT_MAX_ROWS));
            boolean countsFiles =
                    request.expectFiles() != null || !request.expect().isEmpty();
            Pipeline pruned = new FolderPruning(catalog, sql, request.timeZone(), countsFiles)
                    .bind(
                            new EarlyBinding(
                                    catalog,
                                    onPinned,
                                    (foresee, sources) -> Binders.SHARED.bind(
                                            request.file(),
                                            sql,
                                            settings,
                                            specs -> laps.time("surveys", () -> {
                                                delivery.foresee(specs);
                                                foresee.accept(specs);
                                            }),
                                            sources)),
                            spec -> laps.time(
                                    "pinning",
                                    () -> isPinnedLater(spec)
                                            ? published.outline(spec, catalog::outline)
                                            : onPinned.apply(catalog.pin(spec))));
            Pipeline timeless = TimelessScans.of(pruned, request.file(), sql, settings);
            Pipeline bound = catalog.withStrictTexts(timeless, () -> ReadFields.of(timeless));
            return bound.sources().stream()
                            .anyMatch(source ->
                                    isPinnedLater(source.spec()) && !(source.spec() instanceof SourceSpec.Claimed))
                    ? laps.time("tables", () -> withFilesOfTables(bound, catalog))
                    : bound;
        } catch (ReckonException e) {
            delivery.requireListedFiles();
            throw Unbound.mark(catalog.explain(e, request.sql()));
        }
    }

    /** A table or the earlier runs may hold years, of which a night reads a few days. */
    private static boolean isPinnedLater(SourceSpec spec) {
        return spec instanceof SourceSpec.Table || spec.published();
    }

    private static Pipeline withFilesOfTables(Pipeline bound, Catalog catalog) {
        ScanFilters filters = new ScanFilters(bound);
        List<Source> sources = new ArrayList<>();
        for (Source source : bound.sources()) {
            sources.add(isPinnedLater(source.spec()) ? catalog.pin(source.spec(), filters.of(sources.size())) : source);
        }
        return bound.withSources(List.copyOf(sources));
    }

    static void requireCount(PipelineRequest request, int files) {
        if (request.expectFiles() != null && request.expectFiles() != files) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "expected " + Plural.of(request.expectFiles(), "input file") + ", but found " + files + " under "
                            + request.input(),
                    files < request.expectFiles() ? new NoSuchFileException(request.input()) : null);
        }
    }

    private static void requireCounted(PipelineRequest request, Delivery delivery, List<Source> sources) {
        requireCount(request, inputFiles(sources));
        if (request.inputOnWorkers() && request.expectFiles() == null) {
            for (Source source : sources) {
                if (!source.spec().published()
                        && !delivery.isListed(source)
                        && source.spec().globs().stream().noneMatch(Mounts.of(request.root())::has)) {
                    throw new ReckonException(
                            ReckonException.Kind.USAGE,
                            "--expect lists no file of " + source.spec().globs()
                                    + ", so a dead machine's files could be left out. List them, or give --expect-files.");
                }
            }
        }
    }

    /** With a misspelt name, the run would read what lies under the input instead. */
    private static void requireMountsRead(PipelineRequest request, List<Source> sources) {
        Mounts mounts = Mounts.of(request.root());
        for (String name : request.mounts().keySet()) {
            Stream<String> paths = sources.stream()
                    .filter(source -> !source.spec().published())
                    .flatMap(source -> Stream.concat(
                            source.spec().globs().stream(),
                            source.files().stream().map(Source.PinnedFile::path)));
            if (Stream.concat(paths, request.expect().stream().map(ExpectedFile::path))
                    .map(mounts::nameOf)
                    .noneMatch(name::equals)) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        "No path of the pipeline begins with %s/, which is mounted. Check its spelling."
                                .formatted(name));
            }
        }
    }

    /** The files of the run's input, each counted once. */
    public static int inputFiles(List<Source> sources) {
        return InputRecord.countOf(sources);
    }

    /** The paths that lead to tables of earlier runs, without {@code published/} in front. */
    public static List<String> publishedPaths(List<Source> sources) {
        return sources.stream()
                .filter(source -> source.spec().published())
                .flatMap(source -> source.spec().globs().stream())
                .filter(glob -> !glob.startsWith(Claims.ROOT))
                .distinct()
                .sorted()
                .toList();
    }

    public Planned plan() {
        return Planner.plan(pipeline, statistics, options);
    }

    /** The explanation's fields, and as {@code text} the same for people. */
    public ObjectNode explain() {
        Explanation explanation = Explanation.of(pipeline, statistics, options);
        ObjectNode json = ApiJson.MAPPER.valueToTree(explanation);
        return json.put("text", explanation.text());
    }
}
