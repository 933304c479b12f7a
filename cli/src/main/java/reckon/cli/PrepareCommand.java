package reckon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.client.Client;
import reckon.client.UnknownOutcomeException;
import reckon.plan.Plural;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.index.IndexHistory.Waivers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "prepare",
        description =
                "Does, for the files that are there now, the work that needs no other file, and stores it for the night's run.",
        footer =
                "%nIt uses no key, number or claim, and may be repeated or killed. It exits with 1 if it has found a bad file.",
        sortOptions = false)
final class PrepareCommand implements Callable<Integer> {
    @Mixin
    PipelineFile pipeline;

    @Option(
            names = "--expect",
            paramLabel = "LIST",
            description =
                    "Verify the listed sizes and checksums of the files that are there, so that the run need not.")
    @Nullable
    Path expect;

    @Option(names = "--watch", description = "Go on as files arrive, until it is stopped.")
    boolean watch;

    @Option(
            names = "--every",
            paramLabel = "SECONDS",
            description = "With --watch, the pause before it looks again. Default: ${DEFAULT-VALUE}.")
    int everySeconds = 30;

    @Option(
            names = "--project",
            paramLabel = "NAME",
            description = "The project of the night's key. A project's token needs none.")
    String project = Project.NONE;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        if (everySeconds < 1) {
            throw new ReckonException(ReckonException.Kind.USAGE, "--every takes at least 1 second");
        }
        return cluster.with(ClusterOptions.PATIENCE, client -> watch ? watch(client) : once(client));
    }

    private int once(Client client) {
        JsonNode all = pass(client);
        while (isBehind(all)) {
            System.err.println(Shown.line(summaryOf(all)));
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            all = after(all, pass(client));
        }
        if (all.has("waiting_for")) {
            List<String> lines = new ArrayList<>(List.of(all.path("waiting_for").asString()));
            lines.addAll(troublesOf(all));
            throw new ReckonException(ReckonException.Kind.USAGE, String.join("\n", lines));
        }
        print(all);
        return all.path("problems").isEmpty() ? Main.DONE : Main.FAILED;
    }

    private static boolean isBehind(JsonNode pass) {
        return pass.path("pending_files").asInt() > 0 || pass.path("held").asBoolean(false);
    }

    /** What several passes have done together. */
    private static JsonNode after(JsonNode earlier, JsonNode later) {
        ObjectNode both = (ObjectNode) later;
        for (String sum : List.of("new_files", "fetched_bytes")) {
            both.put(sum, earlier.path(sum).asLong() + later.path(sum).asLong());
        }
        return both.put(
                "seconds",
                earlier.path("seconds").asDouble() + later.path("seconds").asDouble());
    }

    /** Only a mistake in its first request ends it. Whatever goes wrong later, the next file or leader may mend. */
    private int watch(Client client) {
        String shown = "";
        while (true) {
            boolean isBehind = false;
            try {
                JsonNode now = pass(client);
                isBehind = isBehind(now);
                String standing = summaryOf(now) + troublesOf(now);
                if (!standing.equals(shown) || now.path("new_files").asInt() > 0) {
                    print(now);
                }
                shown = standing;
            } catch (ReckonException | UnknownOutcomeException e) {
                if (shown.isEmpty()
                        && e instanceof ReckonException first
                        && first.kind() == ReckonException.Kind.USAGE) {
                    throw e;
                }
                String error = String.valueOf(e.getMessage());
                if (!error.equals(shown)) {
                    Main.report(Main.FAILED, error, printer.json);
                }
                shown = error;
            }
            LockSupport.parkNanos(
                    Duration.ofSeconds(isBehind ? 1 : everySeconds).toNanos());
        }
    }

    /** The pipeline and the list are read anew, since the list may grow with the input. */
    private JsonNode pass(Client client) {
        PlanningOptions options = new PlanningOptions();
        options.pipeline = pipeline;
        options.expect = expect;
        options.project = project;
        return client.post("/v1/prepare", options.request(null, null, Waivers.NONE));
    }

    private void print(JsonNode readiness) {
        printer.print(readiness, () -> {
            List<String> lines = new ArrayList<>();
            lines.add(summaryOf(readiness)
                    + String.format(
                            Locale.ROOT,
                            " Added %s in %.1f s, reading %s.",
                            Plural.of(readiness.path("new_files").asInt(), "file"),
                            readiness.path("seconds").asDouble(),
                            megabytes(readiness.path("fetched_bytes"))));
            if (!watch) {
                readiness
                        .path("sources")
                        .valueStream()
                        .filter(source -> source.has("why_not"))
                        .forEach(source -> lines.add("  Left to the run: %s, since %s."
                                .formatted(
                                        source.path("source").asString(),
                                        source.path("why_not").asString())));
            }
            troublesOf(readiness).forEach(line -> lines.add("  " + line));
            return Shown.eachOnALine(lines);
        });
    }

    static String summaryOf(JsonNode readiness) {
        if (readiness.has("waiting_for")) {
            return "Waiting: " + readiness.path("waiting_for").asString();
        }
        List<String> parts = new ArrayList<>();
        parts.add("%d of %s prepared, stored as %s"
                .formatted(
                        readiness.path("prepared_files").asInt(),
                        Plural.of(readiness.path("files").asInt(), "file"),
                        megabytes(readiness.path("stored_bytes"))));
        addCount(parts, readiness.path("pending_files"), "waiting for an idle worker");
        addCount(parts, readiness.path("arriving_files"), "still arriving");
        addCount(parts, readiness.path("large_files"), "no smaller when prepared");
        addCount(parts, readiness.path("files_without_room"), "left to the run, since RECKON_WORK_GIB has no room");
        addCount(parts, readiness.path("failed_files"), "bad");
        addCount(parts, readiness.path("unreadable_files"), "more not readable yet");
        return String.join("; ", parts) + ".";
    }

    private static void addCount(List<String> parts, JsonNode count, String how) {
        if (count.asInt() > 0) {
            parts.add(count.asInt() + " " + how);
        }
    }

    static List<String> troublesOf(JsonNode readiness) {
        List<String> lines = new ArrayList<>();
        readiness.path("problems").forEach(problem -> lines.add("May fail the run: " + textOf(problem)));
        readiness.path("unreadable").forEach(problem -> lines.add("Not readable yet: " + textOf(problem)));
        return lines;
    }

    private static String textOf(JsonNode problem) {
        String path = problem.path("path").asString();
        String error = problem.path("error").asString();
        return error.contains(path) ? error : path + ": " + error;
    }

    private static String megabytes(JsonNode bytes) {
        return String.format(Locale.ROOT, "%.1f MB", bytes.asLong() / 1e6);
    }
}
