package reckon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.api.IndexRequests;
import reckon.client.Client;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;
import tools.jackson.databind.JsonNode;

@Command(
        name = "index",
        description = "Manages the unique indexes, which keep runs from billing anything twice.",
        subcommands = AdoptCommand.class)
final class IndexCommand {
    @Command(name = "list", description = "Shows what each index covers.")
    int list(
            @Parameters(paramLabel = "NAME", arity = "0..1", description = "Only this index, with a line for each run.")
                    @Nullable
                    String name,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        List<JsonNode> indexes = cluster.with(ClusterOptions.PATIENCE, client -> client.get("/v1/indexes")).stream()
                .flatMap(listing -> listing.path("indexes").valueStream())
                .filter(index ->
                        name == null || Spelling.same(name, index.path("name").asString()))
                .toList();
        if (name != null && indexes.isEmpty()) {
            throw new ReckonException(ReckonException.Kind.USAGE, "no run has a unique index " + name);
        }
        printer.print(
                Map.of("indexes", indexes),
                () -> indexes.isEmpty()
                        ? "No run has declared a unique index."
                        : indexes.stream()
                                .map(index -> describe(index, name != null))
                                .collect(Collectors.joining("\n")));
        return Main.DONE;
    }

    /** Runs that can be billed again are always shown. */
    private static String describe(JsonNode index, boolean allRuns) {
        List<String> lines = new ArrayList<>();
        int covered = 0;
        for (JsonNode run : index.path("runs")) {
            String claims = run.path("claims").asString();
            boolean holds = claims.equals("declared") || claims.equals("adopted");
            covered += holds ? 1 : 0;
            if (allRuns || List.of("skipped", "excused", "lacking").contains(claims) || run.hasNonNull("duplicates")) {
                lines.add("  " + run.path("key").asString() + ": " + claims + (holds ? ", " + keys(run) : "")
                        + duplicates(run.path("duplicates")));
            }
        }
        lines.addFirst("%s %s: %s of %d run(s)"
                .formatted(index.path("name").asString(), index.path("columns").asString(), keys(index), covered));
        return String.join("\n", lines);
    }

    private static String duplicates(JsonNode found) {
        String where = found.hasNonNull("listed_by")
                ? ", listed by run " + found.path("listed_by").asString()
                : "";
        return found.isObject() ? "; its adoption found " + keys(found) + " billed more than once" + where : "";
    }

    private static String keys(JsonNode holder) {
        return String.format(Locale.ROOT, "%,d key(s)", holder.path("keys").asLong());
    }

    @Command(
            name = "start",
            description =
                    "Lets an index begin without claims, although its name is in use inside or outside a project.")
    int start(
            @Parameters(paramLabel = "NAME", description = "The index, as PROJECT/NAME if it is a project's.")
                    String name,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        JsonNode reply = cluster.with(
                ClusterOptions.PATIENCE,
                client -> client.post("/v1/indexes/" + Client.encode(name) + "/start", Map.of()));
        printer.print(reply, () -> name + " is an index of its own, and knows no other's claims.");
        return Main.DONE;
    }

    @Command(
            name = "forget",
            description = "Deletes claims, so that their keys can be billed again.",
            sortOptions = false)
    int forget(
            @Parameters(paramLabel = "NAME", description = "The index.") String name,
            @Option(names = "--run", paramLabel = "KEY", description = "The claims of this run. Repeatable.")
                    List<String> runs,
            @Option(
                            names = "--before",
                            paramLabel = "KEY",
                            description = "Those of all runs that are older than this one.")
                    @Nullable
                    String before,
            @Option(names = "--all", description = "Those of all runs.") boolean all,
            @Mixin ClusterOptions cluster,
            @Mixin Printer printer)
            throws IOException {
        IndexRequests.Forget request = new IndexRequests.Forget(runs, before, all);
        JsonNode reply = cluster.with(
                ClusterOptions.PATIENCE,
                client -> client.post("/v1/indexes/" + Client.encode(name) + "/forget", request));
        printer.print(
                reply,
                () -> sentence(
                                "%s has forgotten the claims of %s. Their keys can be billed again.",
                                name, reply.path("forgotten"))
                        .findFirst()
                        .orElse("No run is older."));
        if (reply.has("warning")) {
            System.err.println(reply.path("warning").asString());
        }
        return Main.DONE;
    }

    /** None without runs. */
    static Stream<String> sentence(String format, String index, JsonNode runs) {
        String keys = runs.valueStream().map(key -> "'" + key.asString() + "'").collect(Collectors.joining(", "));
        return runs.isEmpty() ? Stream.empty() : Stream.of(format.formatted(index, keys));
    }
}
