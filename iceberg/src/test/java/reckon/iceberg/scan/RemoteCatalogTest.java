package reckon.iceberg.scan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RemoteCatalogTest {
    @Test
    @Timeout(120)
    void anAnswerThatStopsHalfwayIsGivenUp() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });
        server.start();
        try {
            RemoteCatalog catalog = RemoteCatalog.named(
                    "lake",
                    Map.of(
                            "RECKON_CATALOG_LAKE_URI",
                            "http://localhost:" + server.getAddress().getPort()));
            assertThatThrownBy(() -> catalog.metadataOf("raw.events")).hasMessageContaining("gave no whole answer");
        } finally {
            server.stop(0);
        }
    }
}
