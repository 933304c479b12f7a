package reckon.cli;

import static reckon.cli.IndexCommand.sentence;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.api.ApiJson;
import reckon.api.IndexRequests;
import reckon.api.PipelineRequest;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "adopt",
        description =
                "Gives the named runs their claims in a pipeline's indexes, and lists those that still lack them.",
        sortOptions = false)
final class AdoptCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The pipeline that declares the indexes.")
    Path file;

    @Option(names = "--index", paramLabel = "NAME", description = "Only this index.")
    @Nullable
    String index;

    @Option(
            names = "--run",
            paramLabel = "KEY",
            description =
                    "A run to adopt or skip, or a pattern such as 'night-*'. Repeatable. Without it, nothing changes.")
    List<String> runs = new ArrayList<>();

    @Option(
            names = "--unverified",
            description = "Go on although the run's record of its input, or its tables, cannot be compared.")
    boolean unverified;

    @Option(
            names = "--from",
            paramLabel = "QUERY",
            description =
                    "Gives a run's keys from its published tables, as in 'SELECT DISTINCT day FROM invoice_lines'.")
    @Nullable
    String from;

    @Option(names = "--skip", description = "Leave the runs without claims, so that their rows can be billed again.")
    boolean skip;

    @Option(
            names = "--for",
            paramLabel = "PATTERN",
            description = "This pipeline's own keys, such as 'north-*', for which alone the skip holds. Repeatable.")
    List<String> forKeys = new ArrayList<>();

    @Option(
            names = "--input",
            paramLabel = "DIR",
            description = "The run's old input, from which FILE computes its keys.")
    @Nullable
    String input;

    @Option(names = "--mount", paramLabel = "NAME=PLACE", description = "As for run.")
    List<String> mounts = new ArrayList<>();

    @Option(
            names = "--exclude",
            paramLabel = "GLOB",
            description = "As for run. Only for a run of release 0.18.0 or earlier whose record is lost.")
    List<String> excluded = new ArrayList<>();

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "As for run.")
    Map<String, String> variables = new TreeMap<>();

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "As for run.")
    String timeZone = "UTC";

    @Option(names = "--expect", paramLabel = "LIST", description = "As for run.")
    @Nullable
    Path expect;

    @Option(names = "--input-on-workers", description = "As for run. Needs --expect.")
    boolean inputOnWorkers;

    @Option(names = "--project", paramLabel = "NAME", description = "The project, if no run or token tells.")
    @Nullable
    String project;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        ObjectNode fields = ApiJson.MAPPER
                .createObjectNode()
                .put("file", file.toString())
                .put("sql", PipelineFile.textOf(file))
                .put("input", input == null ? "" : PipelineFile.absolute(input))
                .put("input_on_workers", inputOnWorkers)
                .put("time_zone", timeZone)
                .put("project", project)
                .putPOJO("variables", variables)
                .putPOJO("exclude", excluded)
                .putPOJO("mounts", PipelineFile.placesOf(mounts))
                .putPOJO("expect", expect == null ? null : ExpectedList.read(expect));
        PipelineRequest pipeline = ApiJson.MAPPER.convertValue(fields, PipelineRequest.class);
        IndexRequests.Adopt request =
                new IndexRequests.Adopt(pipeline, index, runs, null, from, skip, unverified, forKeys);
        JsonNode outcome = cluster.with(ClusterOptions.PATIENCE, client -> client.post("/v1/indexes/adopt", request));
        printer.print(outcome, () -> describe(outcome));
        return Main.DONE;
    }

    private static String describe(JsonNode outcome) {
        List<String> lines = new ArrayList<>();
        for (String name : outcome.path("lacking").propertyNames()) {
            sentence("%s has adopted %s.", name, outcome.path("adopted").path(name))
                    .forEach(lines::add);
            sentence(
                            "%s skips %s, which stay open to a second bill.",
                            name, outcome.path("skipped").path(name))
                    .forEach(lines::add);
            lines.add(sentence(
                            "%s lacks the claims of %s. Name them with --run KEY or --run PATTERN, and add --skip for those that need none.",
                            name, outcome.path("lacking").path(name))
                    .findFirst()
                    .orElse(name + " is ready for the pipeline's next run."));
        }
        outcome.path("warnings").forEach(warning -> lines.add("Warning: " + warning.asString()));
        return String.join("\n", lines);
    }
}
