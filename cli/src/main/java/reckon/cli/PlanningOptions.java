package reckon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.api.PipelineRequest;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.local.LocalCluster;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.planner.PlanOptions;
import reckon.sql.bind.RejectTable;
import reckon.warehouse.Warehouse;

/** What `run` and `explain` have in common. */
final class PlanningOptions {
    @Mixin
    PipelineFile pipeline = new PipelineFile();

    @Option(
            names = "--input-on-workers",
            description =
                    "The input folder is on each worker's own disk. Equal paths are copies. Needs --expect or --expect-files.")
    boolean inputOnWorkers;

    @Option(
            names = "--expect",
            paramLabel = "LIST",
            description =
                    "Refuse the run unless these files are there, and no others of their sources. A path a line, and optionally a tab and its size.")
    @Nullable
    Path expect;

    @Option(names = "--expect-files", paramLabel = "N", description = "Refuse the run unless it reads exactly N files.")
    @Nullable
    Integer expectFiles;

    @Option(
            names = "--plan",
            paramLabel = "auto|naive",
            description = "naive: a barrier and a consensus round at every agreement step, where it is written.")
    String plan = "auto";

    @Option(names = "--without", paramLabel = "RULE", description = "Switch a rule off. A wrong name lists them all.")
    List<String> without = new ArrayList<>();

    @Option(
            names = "--edges",
            paramLabel = "auto|stream|keep|durable",
            description = "How rows between stages survive a lost machine. auto chooses by price.")
    String edges = "auto";

    @Option(
            names = "--failure-rate",
            paramLabel = "RATE",
            description =
                    "The failures in a worker-hour that edges are priced for. Default: what the cluster has measured, or 0.001.")
    @Nullable
    Double failureRate;

    @Option(names = "--allow-gaps", description = "Let numbered rows reach no output, or be repeated by a join.")
    boolean allowGaps;

    @Option(names = "--read-replaced", description = "Let an exact key read a replaced run, as a credit note does.")
    boolean readReplaced;

    @Option(
            names = "--max-rejects",
            paramLabel = "N",
            description =
                    "Fail if store_rejects leaves out more than N rows. Default: " + RejectTable.DEFAULT_MAX_ROWS + ".")
    @Nullable
    Long maxRejects;

    @Option(
            names = "--replaces",
            paramLabel = "KEY",
            description = "Correct that published run. It and its numbers stay, but published/ shows this run instead.")
    @Nullable
    String replaces;

    @Option(
            names = "--last-seen",
            paramLabel = "SERIES=N",
            description =
                    "Refuse the run if the series stands before N, as it does after an older backup was restored.")
    Map<String, Long> lastSeen = new TreeMap<>();

    @Option(
            names = "--project",
            paramLabel = "NAME",
            description = "The project to try or explain it in, if no key or token tells.")
    String project = Project.NONE;

    /** Plans in this process, for a cluster that need not exist. Earlier runs are those of the user's own cluster. */
    <T> T here(PlanOptions.Cluster cluster, Function<Planning, T> work) throws IOException {
        return here(LocalCluster.ofUser().warehouse(), cluster, work);
    }

    <T> T here(String warehouse, PlanOptions.Cluster cluster, Function<Planning, T> work) {
        PipelineRequest request = request(null, null, Waivers.NONE);
        try (LocalSite site = new LocalSite()) {
            Catalog catalog = Catalog.shared(site, request.root(), warehouse);
            PublishedView published = PublishedView.of(Warehouse.open(warehouse), project, replaces);
            return Planning.with(request, Instant.now(), catalog, site, published, cluster, work);
        }
    }

    PipelineRequest request(@Nullable String key, @Nullable Instant deadline, Waivers waivers) {
        return request(key, deadline, waivers, false, Priority.NORMAL);
    }

    PipelineRequest request(
            @Nullable String key, @Nullable Instant deadline, Waivers waivers, boolean dryRun, Priority priority) {
        return new PipelineRequest(
                key,
                pipeline.file.toString(),
                pipeline.sql(),
                pipeline.absoluteInput(),
                inputOnWorkers,
                new TreeMap<>(pipeline.variables),
                pipeline.zone(),
                expectFiles,
                deadline == null ? null : deadline.toString(),
                plan,
                without,
                edges,
                failureRate,
                allowGaps,
                waivers.again(),
                replaces,
                expect == null ? List.of() : ExpectedList.read(expect),
                maxRejects,
                waivers.allowDuplicates(),
                new TreeMap<>(lastSeen),
                dryRun,
                priority.text(),
                PipelineFile.placesOf(pipeline.mounts),
                waivers.dropKeys(),
                waivers.allowStale(),
                readReplaced,
                project,
                pipeline.excluded);
    }
}
