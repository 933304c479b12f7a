package reckon.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.net.Address;
import reckon.net.Credentials;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentCoordinatorTest {
    /** More than the buffers of two sockets hold. */
    private static final int LIST_BYTES = 15 << 20;

    private static final Map<String, String> LONG_REQUEST = Map.of("expect", "x".repeat(LIST_BYTES));

    @TempDir
    Path folder;

    private final HttpServer leader;

    SilentCoordinatorTest() throws IOException {
        leader = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                int received = exchange.getRequestBody().readAllBytes().length;
                boolean isKnown =
                        "Bearer right".equals(exchange.getRequestHeaders().getFirst("Authorization"));
                byte[] body = (isKnown ? "{\"bytes\":" + received + "}" : "{\"error\":\"the token is wrong\"}")
                        .getBytes(UTF_8);
                exchange.sendResponseHeaders(isKnown ? 200 : 401, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        leader.start();
    }

    @AfterEach
    void stop() {
        leader.stop(0);
    }

    @Test
    void aLongRequestPassesOverACoordinatorThatReadsNothing() throws IOException {
        try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Client client =
                    client("right", paused.getLocalPort(), leader.getAddress().getPort());
            assertThat(client.post("/v1/runs", LONG_REQUEST).path("bytes").asInt())
                    .isEqualTo(LIST_BYTES + "{'expect':''}".length());
        }
    }

    @Test
    void aSilentLeaderIsNotWaitedForAgainWhileTheOthersElect() throws IOException {
        try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            var named = new ArrayDeque<>(
                    List.of(paused.getLocalPort(), leader.getAddress().getPort()));
            leader.createContext("/follower", exchange -> {
                try (exchange) {
                    Integer port = named.poll();
                    byte[] body =
                            "{\"leader\":\"127.0.0.1:%d\"}".formatted(port).getBytes(UTF_8);
                    exchange.sendResponseHeaders(port == null ? 200 : 307, body.length);
                    exchange.getResponseBody().write(body);
                }
            });
            assertThat(client(
                                    "right",
                                    paused.getLocalPort(),
                                    leader.getAddress().getPort())
                            .get("/follower"))
                    .isPresent();
            paused.setSoTimeout(1);
            paused.accept().close();
            assertThatThrownBy(paused::accept).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void aLongRequestWithAWrongTokenIsRefusedForThat() throws IOException {
        Client client = client("wrong", leader.getAddress().getPort());
        assertThatThrownBy(() -> client.post("/v1/runs", LONG_REQUEST)).hasMessageContaining("the token is wrong");
    }

    private Client client(String token, int... ports) throws IOException {
        Files.writeString(folder.resolve("token"), token);
        return new Client(
                IntStream.of(ports)
                        .mapToObj(port -> new Address("127.0.0.1", port))
                        .toList(),
                new Credentials(folder),
                Duration.ofSeconds(20));
    }
}
