package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.coordinator.planning.EarlierInput;
import reckon.coordinator.planning.PublishedView;
import reckon.local.Layout;
import reckon.plan.Mounts;
import reckon.plan.Plural;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.s3.S3Address;
import reckon.sql.bind.RejectTable;
import reckon.sql.reference.ReferenceRun;
import reckon.warehouse.Warehouse;

@Command(
        name = "reference",
        description = "Runs a pipeline as written in one DuckDB process, to check a cluster's output against.",
        sortOptions = false)
final class ReferenceCommand implements Callable<Integer> {
    @Mixin
    PipelineFile pipeline;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "Where to write one subfolder for each table.")
    Path out;

    @Option(names = "--last", paramLabel = "SERIES=N", description = "The last published number of a series.")
    Map<String, Long> lastNumbers = new TreeMap<>();

    @Option(
            names = "--warehouse",
            paramLabel = "PLACE",
            description = "The folder or s3:// address of the earlier runs.")
    @Nullable
    String warehouse;

    @Option(
            names = "--replaces",
            paramLabel = "KEY",
            description = "Leave that run out of published/ and the indexes, as run does.")
    @Nullable
    String replaces;

    @Option(names = "--project", paramLabel = "NAME", description = "The project whose runs and indexes it reads.")
    String project = Project.NONE;

    @Option(names = "--allow-duplicates", description = "As for run.")
    boolean allowDuplicates;

    @Option(
            names = "--snapshots-of",
            paramLabel = "KEY",
            description = "Read Iceberg tables as that run of the warehouse did.")
    @Nullable
    String snapshotsOf;

    @Option(names = "--keep-views", description = "Compute each view once instead of at each use.")
    boolean keepViews;

    @Option(names = "--max-rejects", paramLabel = "N", description = "As for run.")
    long maxRejects = RejectTable.DEFAULT_MAX_ROWS;

    @Option(names = "--expect", paramLabel = "LIST", description = "As for run.")
    @Nullable
    Path expect;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        if (!Files.isDirectory(Path.of(pipeline.input))) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the input " + pipeline.input + " is not a folder");
        }
        Optional<Warehouse> history = history();
        Optional<PublishedView> view = history.map(opened -> PublishedView.of(opened, project, replaces));
        ReferenceRun reference = new ReferenceRun(
                Path.of(pipeline.input),
                warehouse == null || S3Address.matches(warehouse) ? null : Path.of(warehouse),
                pipeline.variables,
                lastNumbersIn(view.map(PublishedView::project).orElse(project)),
                pipeline.zone(),
                Runtime.getRuntime().availableProcessors(),
                keepViews);
        String sql = RejectTable.addTo(pipeline.sql(), maxRejects);
        List<String> tables;
        try (ReferenceInput input = new ReferenceInput(
                new Mounts(
                        Path.of(pipeline.input).toRealPath().toString(),
                        PipelineFile.placesOf(pipeline.mounts),
                        pipeline.excluded),
                published(),
                view,
                new Waivers(allowDuplicates, true, true, true),
                out,
                pipeline.zone(),
                this::plan)) {
            input.readTablesAsIn(
                    snapshotsOf == null
                            ? Optional.empty()
                            : EarlierInput.of(
                                    view.orElseThrow(() -> new ReckonException(
                                            ReckonException.Kind.USAGE,
                                            "--snapshots-of needs the --warehouse that has that run.")),
                                    snapshotsOf));
            input.check(
                    pipeline.file.toString(),
                    sql,
                    pipeline.variables,
                    expect == null ? List.of() : ExpectedList.read(expect));
            tables = reference.run(pipeline.file.toString(), sql, out, input);
        }
        printer.print(
                new TreeMap<>(Map.of("output", out.toAbsolutePath().toString(), "tables", tables)),
                () -> "Wrote " + Plural.of(tables.size(), "table") + " to " + out);
        return Main.DONE;
    }

    /** By the names that the project's SQL has for them. */
    private Map<String, Long> lastNumbersIn(String place) {
        for (String name : lastNumbers.keySet()) {
            if (!name.startsWith(Project.prefixOf(place))) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        "--last %s names no series of the project %s. Those begin with %2$s/.".formatted(name, place));
            }
        }
        return Project.byShortName(place, new TreeMap<>(lastNumbers));
    }

    private StagePlan plan() {
        PlanningOptions planning = new PlanningOptions();
        planning.pipeline = pipeline;
        planning.replaces = replaces;
        planning.project = project;
        planning.expect = expect;
        planning.allowGaps = true;

        return planning.here(
                published(),
                SizeOptions.asPlanned(new Layout.Size(1, 1, "2g")),
                here -> here.plan().plan());
    }

    /** Empty for a folder that no cluster has written, such as one of reference outputs. DuckDB searches that. */
    private Optional<Warehouse> history() {
        if (warehouse == null) {
            return Optional.empty();
        }
        boolean isFolder = !S3Address.matches(warehouse);
        if (!isFolder || (!warehouse.isEmpty() && Files.isDirectory(Path.of(warehouse)))) {
            Optional<Warehouse> written = Optional.of(Warehouse.open(published()))
                    .filter(opened -> !opened.records().names("").isEmpty()
                            || !opened.receipts().isEmpty());
            if (isFolder || written.isPresent()) {
                return written;
            }
        }
        throw new ReckonException(
                ReckonException.Kind.USAGE,
                "There is no warehouse at '" + warehouse + "'. For a first night, leave out --warehouse.");
    }

    private String published() {
        if (warehouse != null && S3Address.matches(warehouse)) {
            return warehouse;
        }
        return (warehouse == null ? Path.of(pipeline.input, "published") : Path.of(warehouse))
                .toAbsolutePath()
                .toString();
    }
}
