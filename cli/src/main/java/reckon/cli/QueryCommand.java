package reckon.cli;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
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
import reckon.api.QueryRequest;
import reckon.client.Client;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

@Command(
        name = "query",
        description =
                "Prints the rows of a SELECT over input and published/. It takes no key, and changes nothing. Ctrl-C ends it.",
        sortOptions = false)
final class QueryCommand implements Callable<Integer> {
    private static final Duration SHORT_QUERY = Duration.ofMillis(1500);

    @Parameters(
            paramLabel = "SQL",
            description = "One SELECT, after any views and macros. - reads it from standard input.")
    String sql;

    @Option(
            names = "--input",
            paramLabel = "PLACE",
            description = "The folder or s3:// address that its paths are relative to. published/ needs none.")
    @Nullable
    String input;

    @Option(names = "--mount", paramLabel = "NAME=PLACE", description = "As for run.")
    List<String> mounts = new ArrayList<>();

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "As for run.")
    Map<String, String> variables = new TreeMap<>();

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "As for run.")
    @Nullable
    String timeZone;

    @Option(names = "--priority", paramLabel = "P", description = "As for run.")
    String priority = Priority.NORMAL.text();

    @Option(
            names = "--project",
            paramLabel = "NAME",
            description = "Read that project's published/. A project's token needs none.")
    @Nullable
    String project;

    @Option(names = "--csv", description = "Print the rows as CSV, under a header.")
    boolean csv;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        if (csv && printer.json) {
            throw new ReckonException(ReckonException.Kind.USAGE, "give either --csv or --json");
        }
        QueryRequest request = new QueryRequest(
                sql.equals("-") ? new String(System.in.readAllBytes(), StandardCharsets.UTF_8) : sql,
                input == null ? null : PipelineFile.checkedPlace(input),
                PipelineFile.placesOf(mounts),
                new TreeMap<>(variables),
                timeZone,
                priority,
                project);
        try (QueryResult result = new QueryResult()) {
            cluster.with(ClusterOptions.PATIENCE, client -> fetch(client, request, result));
            Writer out = new BufferedWriter(
                    new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8));
            result.print(
                    csv ? new RowFormat.Csv(out) : printer.json ? new RowFormat.Json(out) : new RowFormat.Table(out));
            out.flush();
        }
        return Main.DONE;
    }

    /** Nobody else wants the result, so the query is closed however this ends. */
    private static QueryResult fetch(Client client, QueryRequest request, QueryResult result) {
        try (ProgressDisplay progress = new ProgressDisplay(SHORT_QUERY)) {
            JsonNode admitted = client.post(
                    "/v1/queries",
                    request,
                    answer -> progress.show(0, answer.path("error").asString("planning")));
            String path = "/v1/queries/" + Client.encode(admitted.path("key").asString());
            Thread atCtrlC = new Thread(() -> close(client, path));
            Runtime.getRuntime().addShutdownHook(atCtrlC);
            try {
                JsonNode ended = client.follow(admitted, progress);
                if (ended.has("error")) {
                    throw new ReckonException(
                            ReckonException.Kind.DATA,
                            "the query failed: " + ended.path("error").asString());
                }
                result.fetch(client, path, share -> progress.show(share, "fetching the rows"));
                return result;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                close(client, path);
                forget(atCtrlC);
            }
        }
    }

    private static void close(Client client, String path) {
        try {
            var _ = client.tryPost(path + "/close", Map.of());
        } catch (RuntimeException _) {
            // It expires as any trial does.
        }
    }

    private static void forget(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // It is running.
        }
    }
}
