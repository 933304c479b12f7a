package reckon.cli;

import java.io.IOException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import reckon.client.Client;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import tools.jackson.databind.JsonNode;

@Command(
        name = "output",
        description = "Checks every byte of a published run, and prints its folder, or its files on an object store.")
final class OutputCommand extends KeyCommand {
    @Override
    public Integer call() throws IOException {
        JsonNode output = cluster.with(ClusterOptions.PATIENCE, client -> client.poll(Client.runPath(key) + "/output"))
                .orElseThrow(() ->
                        new ReckonException(ReckonException.Kind.DATA, "no run is published under the key " + key));
        if (output.has("notice")) {
            Printer.printError("warning: " + output.path("notice").asString());
        }
        String place = output.path("output").asString();
        printer.print(
                output,
                () -> S3Address.matches(place)
                        ? output.path("tables")
                                .valueStream()
                                .flatMap(JsonNode::valueStream)
                                .map(JsonNode::asString)
                                .collect(Collectors.joining("\n"))
                        : place);
        return Main.DONE;
    }
}
