package reckon.cli;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import reckon.client.Client;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

/** A command about the run of one key. */
abstract class KeyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "K", description = "The run's key.")
    String key;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    Printer printer;

    /** Returns the run as it stands afterwards. */
    JsonNode post(String action) throws IOException {
        return cluster.with(
                        ClusterOptions.PATIENCE, client -> client.tryPost(Client.runPath(key) + "/" + action, Map.of()))
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, "no run has the key " + key));
    }
}
