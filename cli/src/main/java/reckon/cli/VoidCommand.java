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

@Command(
        name = "void",
        description =
                "Gives up a committed run that cannot become visible. Its numbers stay used, and are on record as void.")
final class VoidCommand implements Callable<Integer> {
    @Parameters(paramLabel = "K", description = "The run's key.")
    String key;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        JsonNode run = cluster.with(
                        ClusterOptions.PATIENCE, client -> client.tryPost(Client.runPath(key) + "/void", Map.of()))
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, "no run has the key " + key));
        printer.print(run, () -> key + ": " + run.path("error").asString());
        return Main.DONE;
    }
}
