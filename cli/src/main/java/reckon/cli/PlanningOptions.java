package reckon.cli;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.api.PipelineRequest;

/** What `run` and `explain` have in common. */
final class PlanningOptions {
    @Mixin
    PipelineFile pipeline;

    @Option(
            names = "--input-on-workers",
            description =
                    "The input folder is on each worker's own disk. Equal paths are copies. Needs --expect-files.")
    boolean inputOnWorkers;

    @Option(names = "--expect-files", paramLabel = "N", description = "Refuse the run unless it reads exactly N files.")
    @Nullable
    Integer expectFiles;

    @Option(
            names = "--plan",
            paramLabel = "auto|naive",
            description = "naive: a barrier and a consensus round at every agreement step, where it is written.")
    String plan = "auto";

    @Option(names = "--without", paramLabel = "RULE", description = "Switch a rule off. docs/planning.md lists them.")
    List<String> without = new ArrayList<>();

    @Option(
            names = "--edges",
            paramLabel = "auto|stream|keep|durable",
            description = "How rows between stages survive a lost machine. auto chooses by price.")
    String edges = "auto";

    @Option(
            names = "--failure-rate",
            paramLabel = "RATE",
            description = "The failures in a worker-hour that edges are priced for.")
    @Nullable
    Double failureRate;

    @Option(names = "--allow-gaps", description = "Let numbered rows reach no output.")
    boolean allowGaps;

    PipelineRequest request(@Nullable String key, @Nullable Instant deadline, boolean again) {
        return new PipelineRequest(
                key,
                pipeline.file.toString(),
                pipeline.sql(),
                pipeline.absoluteInput(),
                inputOnWorkers,
                new TreeMap<>(pipeline.variables),
                pipeline.timeZone,
                expectFiles,
                deadline == null ? null : deadline.toString(),
                plan,
                without,
                edges,
                failureRate,
                allowGaps,
                again);
    }
}
