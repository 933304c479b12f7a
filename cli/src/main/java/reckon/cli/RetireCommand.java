package reckon.cli;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import tools.jackson.databind.JsonNode;

@Command(
        name = "retire",
        description =
                "Deletes a published run's files, after the runs that are reading them. Its key and numbers stay used.")
final class RetireCommand implements Callable<Integer> {
    @Parameters(paramLabel = "K", description = "The run's key.")
    String key;

    @Option(
            names = "--forget",
            description = "Also if pipelines read its tables through published/. They could bill those rows again.")
    boolean forget;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {
        JsonNode run = cluster.with(
                ClusterOptions.PATIENCE,
                client -> client.post(Client.runPath(key) + "/retire", Map.of("forget", forget)));
        printer.print(run, () -> "Retired " + key + ". Its files are deleted, and its key and numbers stay used.");
        return Main.DONE;
    }
}
