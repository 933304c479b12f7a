package reckon.cli;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import tools.jackson.databind.JsonNode;

@Command(name = "series", description = "Manages series of numbers.")
final class SeriesCommand {
    @Command(
            name = "start",
            description =
                    "Continues a series from an older system. Refused once the series exists, and while a run is numbering.")
    int start(
            @Parameters(paramLabel = "NAME", description = "The series.") String name,
            @Parameters(paramLabel = "LAST", description = "The last number that the older system gave.") long last,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        return move(name, "", last, cluster, printer);
    }

    @Command(
            name = "advance",
            description =
                    "Passes over numbers that were given out after a restored backup was taken. Refused while a run is numbering.")
    int advance(
            @Parameters(paramLabel = "NAME", description = "The series.") String name,
            @Parameters(paramLabel = "LAST", description = "The last number that was given out.") long last,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        return move(name, "/advance", last, cluster, printer);
    }

    @Command(
            name = "separate",
            description = "Says that a series does not continue the one of its name inside or outside a project.")
    int separate(
            @Parameters(paramLabel = "NAME", description = "The later of the two, as the refusal names it.")
                    String name,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        JsonNode reply = cluster.with(
                ClusterOptions.PATIENCE,
                client -> client.post("/v1/series/" + Client.encode(name) + "/separate", Map.of()));
        printer.print(reply, () -> name + " is a series of its own, and may have the numbers of another.");
        return Main.DONE;
    }

    private static int move(String name, String action, long last, ClusterOptions cluster, Printer printer)
            throws IOException {
        Map<String, Object> start = Map.of("last", last);
        JsonNode started = cluster.with(
                ClusterOptions.PATIENCE, client -> client.post("/v1/series/" + Client.encode(name) + action, start));
        printer.print(started, () -> name + " continues after " + last + ".");
        return Main.DONE;
    }
}
