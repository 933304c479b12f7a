package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import reckon.coordinator.planning.FolderPruning;
import reckon.coordinator.planning.MissingFiles;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.planning.StandingClaims;
import reckon.iceberg.scan.IcebergTables;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.catalog.Catalog;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.delivery.PinnedCopies;
import reckon.input.format.Pin;
import reckon.input.pin.Pins;
import reckon.input.scan.Scanner;
import reckon.input.site.LocalSite;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.parquet.Footer;
import reckon.plan.Column;
import reckon.plan.ExpectedFile;
import reckon.plan.Expr;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.StagePlan;
import reckon.plan.index.Histories;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.night.InputRecord;
import reckon.planner.driver.ReadFields;
import reckon.s3.S3Address;
import reckon.sql.Limits;
import reckon.sql.Sql;
import reckon.sql.apart.Binders;
import reckon.sql.bind.BindSettings;
import reckon.sql.database.Databases;
import reckon.sql.reference.ReferenceRun;
import reckon.task.SourceCopy;

/**
 * Gives the reference run the input that a run would read. DuckDB reads the pinned files itself where it is known to read
 * them rightly. Of any others it gets a copy, which Reckon's readers make, or {@link ReferenceJson}.
 */
final class ReferenceInput implements ReferenceRun.Reader, AutoCloseable {
    private final LocalSite site = new LocalSite();
    private final String root;
    private final String warehouse;
    private final boolean hasHistory;
    private final Histories histories;
    private final String timeZone;
    private final Catalog catalog;
    private final Path copies;
    private final Supplier<StagePlan> plan;
    private final Map<SourceSpec, String> tables = new HashMap<>();

    /**
     * @param history what the warehouse shows to a run, if a cluster wrote it
     * @param plan the run's, which is asked for only if some of the input is bad
     */
    ReferenceInput(
            Mounts input,
            String warehouse,
            Optional<PublishedView> history,
            Waivers waivers,
            Path out,
            String timeZone,
            Supplier<StagePlan> plan)
            throws IOException {
        root = input.root();
        this.warehouse = warehouse;
        hasHistory = history.isPresent();
        this.timeZone = timeZone;
        this.plan = plan;
        catalog = Catalog.shared(site, root, warehouse);
        Optional<StandingClaims> claims = history.map(StandingClaims::new);
        claims.ifPresent(found -> catalog.show(found));
        histories = claims.map(found -> new Histories(found::history, waivers)).orElse(Histories.NONE);
        copies = Files.createTempDirectory(Files.createDirectories(out).toRealPath(), ".input-");
    }

    /** @param earlier what a run has pinned. Other tables are read as they are now. */
    void readTablesAsIn(Optional<InputRecord> earlier) {
        catalog.readTablesWith(new IcebergTables(() -> earlier));
    }

    /** Refuses what admission would, for its input or for what binding takes. Of any other pipeline that cannot be bound, the reference run is the judge. */
    void check(String file, String sql, Map<String, String> variables, List<ExpectedFile> expected) {
        InputFiles files = new InputFiles(root, site, new TreeMap<>());
        Delivery delivery = new Delivery(files, expected);
        Pipeline pipeline;
        try {
            BindSettings settings = new BindSettings(variables, Instant.now(), timeZone, histories);
            pipeline = new FolderPruning(catalog, sql, timeZone, !expected.isEmpty())
                    .bind(
                            (foresee, sources) -> Binders.SHARED.bind(
                                    file,
                                    sql,
                                    settings,
                                    specs -> {
                                        delivery.foresee(specs);
                                        foresee.accept(specs);
                                    },
                                    sources),
                            catalog::pin);
        } catch (ReckonException unbound) {
            if (Limits.areExceededBy(unbound)) {
                throw unbound;
            }
            delivery.requireListedFiles();
            return;
        }
        MissingFiles.refuse(pipeline, catalog, timeZone);
        delivery.requireAsListed(pipeline.sources(), catalog.checksumsBeside(pipeline.sources()));
        catalog.input().requireExclusionsToName(delivery);
        delivery.requireAllRead(ReadFields.usedSources(pipeline));
        List<Source> read = ReadFields.of(pipeline);
        Planning.refuseCopies(pipeline, read, catalog, delivery, files);
        catalog.check(read);
        catalog.requireDeclared(pipeline, read, sql);
        var _ = catalog.withStrictTexts(pipeline, () -> read);
    }

    @Override
    public boolean reads(SourceSpec spec) {
        return hasHistory || !spec.published();
    }

    @Override
    public Histories histories() {
        return histories;
    }

    @Override
    public boolean guessesIntegers() {
        return tables.keySet().stream().map(catalog::pin).anyMatch(Source::guessesIntegers);
    }

    private String rootOf(Source source) {
        return source.spec().published() ? warehouse : root;
    }

    @Override
    public String tableOf(SourceSpec spec) {
        return tables.computeIfAbsent(spec, _ -> {
            Source source = catalog.pin(spec);
            String files = Sql.list(Lists.map(
                    source.files(), file -> Sql.glob(Mounts.of(rootOf(source)).input() + "/" + file.path())));
            String direct = "read_parquet(" + files + ", hive_partitioning = false)";
            return withBareNulls(source, isPlain(source, files, direct) ? direct : copyOf(source));
        });
    }

    private static String withBareNulls(Source source, String table) {
        String casts = Sql.commas(
                Lists.filter(source.fields(), field -> field.boundAs() != null),
                field -> "CAST(%1$s AS %2$s) AS %1$s".formatted(Sql.identifier(field.name()), field.boundType()));
        return casts.isEmpty() ? table : "(SELECT * REPLACE (" + casts + ") FROM " + table + ")";
    }

    /** Whether it is Parquet in which DuckDB finds the source's columns and types, and nothing that it may misread or refuse. */
    private boolean isPlain(Source source, String files, String direct) {
        if (source.spec().format() != Format.PARQUET
                || source.spec().published()
                || !source.spec().options().keySet().stream().allMatch("columns"::equals)
                || source.files().stream().anyMatch(file -> file.path().contains("="))
                || source.files().stream().map(Source.PinnedFile::path).anyMatch(Mounts.of(root)::has)
                || !PinnedCopies.areAlike(source)
                || !haveOrderedBounds(source)) {
            return false;
        }
        String columns = Sql.commas(
                source.fields(),
                field -> "CAST(NULL AS " + field.type().sql() + ") AS " + Sql.identifier(field.name()));
        String described = "(SELECT list((column_name, column_type)) FROM (DESCRIBE %s))";
        try (Connection connection =
                        Databases.open(Databases.Settings.reading(Scanner.readableFolders(rootOf(source))));
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT " + described.formatted("FROM " + direct) + " = "
                        + described.formatted("SELECT " + columns) + " AND NOT EXISTS (FROM parquet_kv_metadata("
                        + files + ") WHERE CAST(key AS VARCHAR) LIKE 'org.apache.spark.%')"
                        + " AND NOT EXISTS (FROM parquet_metadata(" + files
                        + ") WHERE compression = 'LZ4' OR encodings LIKE '%SPLIT%')")) {
            return result.next() && result.getBoolean(1);
        } catch (SQLException refusedByDuckDb) {
            return false;
        }
    }

    /** DuckDB skips rows by any bounds, whatever their order. */
    private boolean haveOrderedBounds(Source source) {
        Store store = Store.at(root, false);
        return !Parallel.map(
                        source.files(),
                        store.parallelism(),
                        file -> Failures.reading(file.path(), () -> {
                            Store.Entry entry =
                                    store.find(file.path()).orElseThrow(() -> new Failures.Changed("it was deleted"));
                            try (OpenFile open = store.open(entry)) {
                                return Footer.parse(Footer.bytesOf(open), Integer.MAX_VALUE)
                                        .ordersAllBounds();
                            }
                        }))
                .contains(false);
    }

    private String copyOf(Source source) {
        List<Column> all = source.columns();
        try {
            return copyOf(source, all, all, Expr.Literal.TRUE, _ -> true);
        } catch (ReckonException bad) {
            // A run minds a bad value only in the files and columns that it reads, and in the rows that pass its
            // filters.
            PlannedScans scans = PlannedScans.of(source.spec(), plan).orElseThrow(() -> bad);
            return copyOf(source, all, scans.among(all), scans.filter(), scans.opens());
        }
    }

    private String copyOf(
            Source source, List<Column> all, List<Column> read, Expr filter, Predicate<Source.PinnedFile> opens) {
        List<String> files = Parallel.map(
                IntStream.range(0, source.files().size())
                        .filter(file -> !(source.spec() instanceof SourceSpec.Table)
                                || source.files().get(file).pieces() > 0)
                        .filter(file -> opens.test(source.files().get(file)))
                        .boxed()
                        .toList(),
                Runtime.getRuntime().availableProcessors(),
                file -> {
                    Path copy = copies.resolve(UUID.randomUUID() + ".parquet");
                    SourceCopy.write(rootOf(source), source, file, read, filter, timeZone, copy);
                    if (read.equals(all) && filter.equals(Expr.Literal.TRUE) && ReferenceJson.reads(source)) {
                        readIndependently(source, file, copy);
                    }
                    return Sql.glob(copy.toString());
                });
        String select = Sql.commas(
                all,
                column -> "CAST(%s AS %s) AS %s"
                        .formatted(
                                !files.isEmpty() && read.contains(column) ? "c" + column.id() : "NULL",
                                column.type().sql(),
                                Sql.identifier(column.name())));
        return "(SELECT " + select
                + (files.isEmpty()
                        ? " LIMIT 0)"
                        : " FROM read_parquet(" + Sql.list(files) + ", hive_partitioning = false))");
    }

    private void readIndependently(Source source, int file, Path copy) {
        Pin pin = new Pins(source).get(file);
        Mounts mounts = Mounts.of(root);
        String path = pin.file().path();
        if (pin.file().rows() > 0 && !S3Address.matches(mounts.placeOf(path))) {
            ReferenceJson.replaceCopy(
                    Path.of(mounts.placeOf(path), mounts.within(path)), pin, source.columns(), timeZone, copy);
        }
    }

    @Override
    public void close() throws IOException {
        try (site;
                catalog) {
            PathUtils.deleteDirectory(copies);
        }
    }
}
