package reckon.cli;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import reckon.client.Client;
import tools.jackson.databind.JsonNode;

@Command(
        name = "retire",
        description =
                "Deletes a published run's files, after the runs that are reading them. Its key and numbers stay used.")
final class RetireCommand extends KeyCommand {
    @Option(
            names = "--forget",
            description = "Also if pipelines read its tables through published/. They could bill those rows again.")
    boolean forget;

    @Override
    public Integer call() throws IOException {
        JsonNode run = cluster.with(
                ClusterOptions.PATIENCE,
                client -> client.post(Client.runPath(key) + "/retire", Map.of("forget", forget)));
        printer.print(run, () -> "Retired " + key + ". Its files are deleted, and its key and numbers stay used.");
        return Main.DONE;
    }
}
