package reckon.cli;

import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import reckon.api.PipelineRequest;
import reckon.coordinator.Planning;
import reckon.input.Catalog;
import reckon.input.LocalSite;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import tools.jackson.databind.JsonNode;

@Command(
        name = "explain",
        description =
                "Shows how a pipeline would run: on --cluster as it is now, or else on a cluster of the given size.",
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
        PipelineRequest request = planning.request(null, null, false);
        JsonNode explanation = cluster.cluster == null
                ? explainHere(request, cluster.local().orElseThrow())
                : cluster.with(ClusterOptions.PATIENCE, client -> client.post("/v1/explain", request));
        printer.print(explanation, () -> explanation.path("text").asString());
        return Main.DONE;
    }

    private JsonNode explainHere(PipelineRequest request, LocalCluster own) {
        Layout.Size assumed = size.orElse(own.size());
        try (LocalSite site = new LocalSite()) {
            Catalog catalog =
                    Catalog.shared(site, request.input(), own.warehouse().toString());
            return Planning.with(request, Instant.now(), catalog, SizeOptions.asPlanned(assumed), Planning::explain);
        }
    }
}
