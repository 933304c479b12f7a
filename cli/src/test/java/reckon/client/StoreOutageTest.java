package reckon.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.plan.ReckonException;

class StoreOutageTest {
    @Test
    void aLeaderWhoseStoreIsAwayIsNoLostMajority(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("token"), "t");
        byte[] body = "{\"error\":\"Connection refused\",\"store_unavailable\":true}".getBytes(UTF_8);
        HttpServer leader = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", "application/json");
                exchange.sendResponseHeaders(503, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        leader.start();
        try {
            Address address = new Address("127.0.0.1", leader.getAddress().getPort());
            Client client = new Client(List.of(address), new Credentials(folder), Duration.ofSeconds(20));
            assertThatThrownBy(() -> client.get("/v1/runs/monday/output"))
                    .isInstanceOf(ReckonException.class)
                    .hasMessage("Connection refused");
        } finally {
            leader.stop(0);
        }
    }
}
