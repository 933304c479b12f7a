package reckon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

@Command(name = "show", description = "Shows who ran which SQL on which files, and what the run made.")
final class ShowCommand implements Callable<Integer> {
    @Parameters(paramLabel = "KEY", description = "The run.")
    String key;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        JsonNode run = cluster.with(ClusterOptions.PATIENCE, client -> client.poll(Client.runPath(key) + "/record"))
                .orElseThrow(() ->
                        new ReckonException(ReckonException.Kind.DATA, "There is no run with key '" + key + "'."));
        printer.print(run, () -> Shown.eachOnALine(linesOf(run)));
        return Main.DONE;
    }

    private static List<String> linesOf(JsonNode run) {
        List<String> lines = new ArrayList<>();
        lines.add("Run %s is %s%s."
                .formatted(
                        run.path("key").asString(),
                        run.path("state").asString(),
                        run.path("retired").asBoolean() ? ", and retired" : ""));
        run.path("warnings").forEach(warning -> lines.add(warning.asString()));
        for (String field : List.of(
                "submitted",
                "submitted_by",
                "priority",
                "expires",
                "release",
                "file",
                "time_zone",
                "replaces",
                "replaced_by",
                "input",
                "error")) {
            if (run.has(field)) {
                lines.add("  %-13s %s"
                        .formatted(field.replace('_', ' '), run.path(field).asString()));
            }
        }
        addList(lines, "Stale tables", run.path("stale"), JsonNode::asString);
        addList(lines, "Runs that it made stale", run.path("made_stale"), JsonNode::asString);
        addList(lines, "Guards set aside", run.path("overrides"), JsonNode::asString);
        addMap(lines, "Mounts", run.path("mounts"), JsonNode::asString);
        addList(lines, "Excluded", run.path("exclude"), JsonNode::asString);
        addMap(lines, "Variables", run.path("variables"), JsonNode::asString);
        addMap(lines, "Rows", run.path("tables"), JsonNode::asString);
        addMap(
                lines,
                run.path("trial").asBoolean() ? "Numbers, which are not real" : "Numbers",
                run.path("series"),
                drawn -> drawn.path("first").asString() + " to "
                        + drawn.path("last").asString());
        addList(lines, "Runs that it read", run.path("covers"), JsonNode::asString);
        addList(
                lines,
                "Input files, with bytes and version",
                run.path("inputs"),
                file -> String.join(
                        "  ",
                        file.path("path").asString(),
                        file.path("size").asString(),
                        file.path("version").asString()));
        addList(lines, "Not recorded", run.path("not_recorded"), JsonNode::asString);
        if (run.has("sql")) {
            lines.add("SQL:");
            run.path("sql").asString().lines().forEach(line -> lines.add("  " + line.replace("\t", "    ")));
        }
        return lines;
    }

    private static void addList(List<String> lines, String title, JsonNode list, Function<JsonNode, String> text) {
        if (!list.isEmpty()) {
            lines.add(title + ":");
            list.forEach(item -> lines.add("  " + text.apply(item)));
        }
    }

    private static void addMap(List<String> lines, String title, JsonNode map, Function<JsonNode, String> text) {
        if (!map.isEmpty()) {
            lines.add(title + ":");
            map.forEachEntry((name, value) -> lines.add("  " + name + ": " + text.apply(value)));
        }
    }
}
