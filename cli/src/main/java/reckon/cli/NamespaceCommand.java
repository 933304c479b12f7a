package reckon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

@Command(name = "namespace", description = "Serves published runs as Apache Iceberg tables.")
final class NamespaceCommand {
    private static final String PATH = "/v1/namespaces";

    @Command(
            name = "create",
            description = "Makes the tables of the runs that published/PATTERN shows the Iceberg tables NAME.TABLE.")
    int create(
            @Parameters(paramLabel = "NAME", description = "The namespace, such as billing.") String name,
            @Parameters(paramLabel = "PATTERN", description = "The runs' keys, such as 'night-*'.") String pattern,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        JsonNode created = cluster.with(
                ClusterOptions.PATIENCE,
                client -> client.post(PATH + "/" + Client.encode(name), Map.of("pattern", pattern)));
        printer.print(created, () -> describe(created.path("uri"), List.of(created)));
        return created.has("problem") ? Main.FAILED : Main.DONE;
    }

    @Command(name = "list", description = "Shows the catalog's address, and each namespace with its tables.")
    int list(@Mixin ClusterOptions cluster, @Mixin Printer printer) throws IOException {
        JsonNode listing = cluster.with(ClusterOptions.PATIENCE, client -> client.poll(PATH))
                .orElseThrow(
                        () -> new ReckonException(ReckonException.Kind.USAGE, PATH + " is unknown to this cluster"));
        printer.print(listing, () -> describe(listing.path("uri"), listing.path("namespaces")));
        return Main.DONE;
    }

    @Command(name = "drop", description = "Removes a namespace from the catalog. Its runs stay.")
    int drop(
            @Parameters(paramLabel = "NAME", description = "The namespace.") String name,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        JsonNode dropped = cluster.with(
                        ClusterOptions.PATIENCE,
                        client -> client.tryPost(PATH + "/" + Client.encode(name) + "/drop", Map.of()))
                .orElseThrow(
                        () -> new ReckonException(ReckonException.Kind.USAGE, "There is no namespace " + name + "."));
        printer.print(dropped, () -> "The namespace " + name + " is dropped.");
        return Main.DONE;
    }

    private static String describe(JsonNode uri, Iterable<JsonNode> namespaces) {
        List<String> lines = new ArrayList<>(List.of("The Iceberg REST catalog is at " + uri.asString()));
        namespaces.forEach(namespace -> lines.addAll(linesOf(namespace)));
        return Shown.eachOnALine(lines);
    }

    static List<String> linesOf(JsonNode namespace) {
        List<String> tables =
                namespace.path("tables").valueStream().map(JsonNode::asString).toList();
        int runs = namespace.path("runs").asInt();
        String contents = runs == 0 ? "no run yet" : Plural.of(runs, "run") + ": " + String.join(", ", tables);
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT,
                "  %-24s %s  %s",
                namespace.path("name").asString(),
                namespace.path("pattern").asString(),
                namespace.path("problem").asString(contents)));
        namespace
                .path("refused")
                .forEachEntry((table, why) -> lines.add("    " + table + " is not served. " + why.asString()));
        return lines;
    }
}
