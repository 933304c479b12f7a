package reckon.acceptance.lake;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reckon.plan.Json;

/** Stands in for a lake's REST catalog, which has the table {@code raw.depots.events} and those that are registered. */
final class LakeCatalog implements AutoCloseable {
    private final HttpServer server;
    private final Map<String, Map<String, String>> others = new ConcurrentHashMap<>();
    volatile String metadataLocation = "";

    LakeCatalog() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
    }

    Map<String, String> environment() {
        return Map.of(
                "RECKON_CATALOG_LAKE_URI",
                        "http://127.0.0.1:" + server.getAddress().getPort(),
                "RECKON_CATALOG_LAKE_TOKEN", "secret",
                "RECKON_CATALOG_LAKE_WAREHOUSE", "main");
    }

    private void answer(HttpExchange request) throws IOException {
        try (request) {
            Map<String, ?> answer = switch (request.getRequestURI().toString()) {
                case "/v1/config?warehouse=main" -> Map.of("defaults", Map.of(), "overrides", Map.of("prefix", "p"));
                case "/v1/p/namespaces/raw%1Fdepots/tables/events?snapshots=refs" ->
                    Map.of("metadata-location", metadataLocation);
                default -> others.getOrDefault(request.getRequestURI().getPath(), Map.of());
            };
            byte[] body = Json.TEXT.writeValueAsBytes(answer);
            boolean isKnown = "Bearer secret".equals(request.getRequestHeaders().getFirst("Authorization"));
            request.sendResponseHeaders(!isKnown ? 401 : answer.isEmpty() ? 404 : 200, body.length);
            request.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }

    void register(String table, Object file) {
        others.put("/v1/p/namespaces/raw/tables/" + table, Map.of("metadata-location", file.toString()));
    }

    void drop(String table) {
        others.remove("/v1/p/namespaces/raw/tables/" + table);
    }
}
