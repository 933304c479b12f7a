package reckon.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reckon.net.Address;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * What `status` shows: each coordinator as it describes itself, and the rest as the leader does.
 *
 * @param error why runs and series are unknown, such as for want of a majority; they are then empty
 */
public record ClusterView(
        boolean majority,
        @Nullable String error,
        List<Node> nodes,
        JsonNode runs,
        JsonNode refusals,
        JsonNode prepared,
        JsonNode series,
        JsonNode namespaces,
        @Nullable JsonNode warehouse) {
    private static final Duration TIMEOUT = Duration.ofMillis(1500);
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** @param waitingFor what keeps it from taking part */
    public record Node(
            String id,
            String role,
            @Nullable String address,
            @Nullable Long pid,
            @Nullable String dir,
            boolean leader,
            boolean alive,
            @Nullable String waitingFor,
            boolean blocked,
            @Nullable String zone) {}

    public static ClusterView of(Client client) {
        Map<String, CompletableFuture<Node>> asked = new LinkedHashMap<>();
        client.endpoints().forEach(endpoint -> asked.put(endpoint.address().toString(), ask(endpoint)));
        JsonNode status = NODES.objectNode();
        String error = null;
        try {
            status = client.get("/v1/status").orElse(status);
        } catch (NoMajorityException e) {
            error = e.getMessage();
        }
        // After a replacement the ledger has a member that the command may not have been told of.
        for (JsonNode member : status.path("coordinators")) {
            asked.computeIfAbsent(
                    member.path("address").asString(), address -> ask(client.endpointAt(Address.parse(address))));
        }
        List<Node> nodes = new ArrayList<>();
        for (CompletableFuture<Node> answer : asked.values()) {
            Node own = answer.join();
            Optional<JsonNode> member = status.path("coordinators")
                    .valueStream()
                    .filter(known -> known.path("address").asString().equals(own.address()))
                    .findFirst();
            boolean leader =
                    member.map(known -> known.path("leader").asBoolean()).orElse(false);
            String id = member.map(known -> known.path("id").asString()).orElse(own.id());
            if (nodes.stream().anyMatch(node -> node.alive() && node.id().equals(id))) {
                // It was named by another address than its own.
                continue;
            }
            nodes.add(new Node(
                    id,
                    own.role(),
                    own.address(),
                    own.pid(),
                    own.dir(),
                    leader,
                    own.alive() || leader,
                    own.waitingFor(),
                    own.blocked(),
                    null));
        }
        status.path("workers")
                .forEach(worker ->
                        nodes.add(node(worker, "worker", worker.path("alive").asBoolean())));
        return new ClusterView(
                error == null,
                status.path("error").asString(error),
                nodes,
                status.has("runs") ? status.get("runs") : NODES.arrayNode(),
                status.has("refusals") ? status.get("refusals") : NODES.arrayNode(),
                status.has("prepared") ? status.get("prepared") : NODES.arrayNode(),
                status.has("series") ? status.get("series") : NODES.objectNode(),
                status.has("namespaces") ? status.get("namespaces") : NODES.arrayNode(),
                status.get("warehouse"));
    }

    public Optional<Node> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }

    public ClusterView withNodes(List<Node> newNodes) {
        return new ClusterView(majority, error, newNodes, runs, refusals, prepared, series, namespaces, warehouse);
    }

    /** A sentence on why some run, or every one, cannot be published. */
    public Optional<String> warehouseProblem() {
        return Optional.ofNullable(warehouse)
                .filter(known -> known.hasNonNull("problem"))
                .map(known -> (known.path("in_step").asBoolean(false)
                                ? "Publishing is held up: "
                                : "Nothing can be published: ")
                        + known.path("problem").asString());
    }

    private static CompletableFuture<Node> ask(Endpoint endpoint) {
        String address = endpoint.address().toString();
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return node(endpoint.call("/v1/node", null, TIMEOUT).body(), "coordinator", true);
                    } catch (IOException | ReckonException e) {
                        return new Node(address, "coordinator", address, null, null, false, false, null, false, null);
                    }
                },
                // A virtual thread would start the JDK's pollers, for which the JVM waits 0.3 s at its exit.
                task -> Thread.ofPlatform().daemon().start(task));
    }

    private static Node node(JsonNode json, String role, boolean alive) {
        return new Node(
                json.path("id").asString(""),
                role,
                json.path("address").asString(null),
                json.path("pid").asLong(0),
                json.path("dir").asString(null),
                false,
                alive,
                json.path("waiting_for").asString(null),
                json.path("blocked").asBoolean(false),
                json.path("zone").asString(null));
    }
}
