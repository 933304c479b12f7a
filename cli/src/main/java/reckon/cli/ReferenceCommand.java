package reckon.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.coordinator.PublishedView;
import reckon.input.PublishedFile;
import reckon.plan.SourceSpec;
import reckon.sql.ReferenceRun;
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

    @Mixin
    Printer printer;

    @Override
    public Integer call() {
        ReferenceRun reference = new ReferenceRun(
                Path.of(pipeline.input),
                warehouse,
                pipeline.variables,
                lastNumbers,
                pipeline.timeZone,
                Runtime.getRuntime().availableProcessors(),
                keepViews);
        List<String> tables = reference.run(pipeline.file.toString(), pipeline.sql(), out, earlierRuns());
        printer.print(
                new TreeMap<>(Map.of("output", out.toAbsolutePath().toString(), "tables", tables)),
                () -> "Wrote " + tables.size() + " tables to " + out);
        return Main.DONE;
    }

    /** A warehouse shows what it shows to a run. Any other folder is searched as DuckDB would. */
    private Function<SourceSpec, List<String>> earlierRuns() {
        if (warehouse == null || Warehouse.open(warehouse.toString()).receipts().isEmpty()) {
            return SourceSpec::globs;
        }
        PublishedView view = PublishedView.of(Warehouse.open(warehouse.toString()), replaces);
        return spec -> view.filesOf(spec).stream().map(PublishedFile::path).toList();
    }
}
