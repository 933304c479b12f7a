package reckon.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reckon.client.Client;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

/** The form of {@code explain} that takes a key. It needs none of the options that the other requires. */
@Command(
        name = "explain",
        description = "Shows a run's plan as it ran: rows beside estimates, time, spilled bytes and revisions.")
final class AnalyzeCommand implements Callable<Integer> {
    @Option(names = "--analyze", required = true, paramLabel = "K", description = "The run's key.")
    String key;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    static boolean isAskedBy(String[] arguments) {
        return arguments.length > 0
                && arguments[0].equals("explain")
                && Stream.of(arguments).anyMatch(each -> each.equals("--analyze") || each.startsWith("--analyze="));
    }

    @Override
    public Integer call() throws IOException {
        JsonNode analysis = cluster.with(
                ClusterOptions.PATIENCE,
                client -> client.get(Client.runPath(key) + "/analysis")
                        .orElseThrow(() -> new ReckonException(
                                ReckonException.Kind.DATA,
                                client.get(Client.runPath(key)).isEmpty()
                                        ? "no run has the key " + key
                                        : "no counts of run " + key
                                                + " were kept. Those of a trial are only in its leader's memory.")));
        printer.print(analysis, () -> analysis.path("text").asString());
        return Main.DONE;
    }
}
