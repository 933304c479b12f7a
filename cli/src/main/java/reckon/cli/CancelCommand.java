package reckon.cli;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

@Command(name = "cancel", description = "Ends a run that is not yet committed.")
final class CancelCommand implements Callable<Integer> {
    @Parameters(paramLabel = "K", description = "The run's key.")
    String key;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        JsonNode run = cluster.with(
                        ClusterOptions.PATIENCE, client -> client.tryPost(Client.runPath(key) + "/cancel", Map.of()))
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, "no run has the key " + key));
        boolean ended = run.has("error");
        printer.print(
                run,
                () -> ended
                        ? key + " has ended: " + run.path("error").asString()
                        : key + " is already committed, and stays.");
        return ended ? Main.DONE : Main.FAILED;
    }
}
