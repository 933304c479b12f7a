package reckon.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import reckon.coordinator.planning.Planning;
import reckon.local.LocalCluster;
import reckon.plan.index.IndexHistory.Waivers;
import tools.jackson.databind.JsonNode;

@Command(
        name = "explain",
        description =
                "Shows how a pipeline would run: on --cluster as it is now, or else on a cluster of the given size.",
        footer = "%nWith --analyze K in place of a file, it shows the plan of that run as it ran.",
        sortOptions = false)
final class ExplainCommand implements Callable<Integer> {
    @Mixin
    PlanningOptions planning;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    SizeOptions size;

    @Mixin
    Printer printer;

    @Override
    public Integer call() throws IOException {

        JsonNode explanation = cluster.cluster == null
                ? planning.here(SizeOptions.asPlanned(size.of(LocalCluster.ofUser(), false)), Planning::explain)
                : cluster.with(
                        ClusterOptions.PATIENCE,
                        client -> client.post("/v1/explain", planning.request(null, null, Waivers.NONE)));
        printer.print(explanation, () -> explanation.path("text").asString());
        return Main.DONE;
    }
}
