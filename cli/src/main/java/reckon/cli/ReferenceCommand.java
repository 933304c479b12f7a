package reckon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.coordinator.PublishedView;
import reckon.input.PublishedFile;
import reckon.local.Layout;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.sql.ReferenceRun;
import reckon.sql.RejectTable;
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

    @Option(names = "--warehouse", paramLabel = "DIR", description = "Where paths that start with published/ lead.")
    @Nullable
    Path warehouse;

    @Option(names = "--replaces", paramLabel = "KEY", description = "Leave that run out of published/, as run does.")
    @Nullable
    String replaces;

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
        ReferenceRun reference = new ReferenceRun(
                Path.of(pipeline.input),
                warehouse,
                pipeline.variables,
                lastNumbers,
                pipeline.timeZone,
                Runtime.getRuntime().availableProcessors(),
                keepViews);
        String sql = RejectTable.addTo(pipeline.sql(), maxRejects);
        Optional<PublishedView> view = earlierRuns();
        List<String> tables;
        try (ReferenceInput input =
                new ReferenceInput(Path.of(pipeline.input), published(), out, pipeline.timeZone, this::plan)) {
            input.check(
                    pipeline.file.toString(),
                    sql,
                    pipeline.variables,
                    expect == null ? List.of() : ExpectedList.read(expect),
                    spec -> view.map(runs -> runs.filesOf(spec)).orElse(List.of()));
            tables = reference.run(
                    pipeline.file.toString(),
                    sql,
                    out,
                    spec -> view.map(runs -> runs.filesOf(spec).stream()
                                    .map(PublishedFile::path)
                                    .distinct()
                                    .toList())
                            .orElse(spec.globs()),
                    input);
        }
        printer.print(
                new TreeMap<>(Map.of("output", out.toAbsolutePath().toString(), "tables", tables)),
                () -> "Wrote " + tables.size() + " tables to " + out);
        return Main.DONE;
    }

    private StagePlan plan() {
        PlanningOptions planning = new PlanningOptions();
        planning.pipeline = pipeline;
        planning.replaces = replaces;
        planning.expect = expect;
        planning.allowGaps = true;

        return planning.here(
                published(),
                SizeOptions.asPlanned(new Layout.Size(1, 1, "2g"), 1),
                here -> here.plan().plan());
    }

    /** A warehouse shows what it shows to a run. Any other folder is searched as DuckDB would. */
    private Optional<PublishedView> earlierRuns() {
        return Optional.ofNullable(warehouse)
                .map(folder -> Warehouse.open(folder.toString()))
                .filter(opened -> !opened.receipts().isEmpty())
                .map(opened -> PublishedView.of(opened, replaces));
    }

    private String published() {
        return Objects.requireNonNullElse(warehouse, Path.of(pipeline.input, "published"))
                .toAbsolutePath()
                .toString();
    }
}
