package reckon.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reckon.s3.MockStore.Answer;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

@Timeout(60)
class ConnectionsTest {
    private static final InetAddress[] ADDRESSES = Stream.of("127.0.0.1", "127.0.0.2", "127.0.0.3")
            .map(InetAddress::ofLiteral)
            .toArray(InetAddress[]::new);
    private static final S3Address OBJECT = new S3Address("bucket", "key");

    private final Connections http = new Connections(S3Settings.DEFAULT_TIMEOUT, _ -> ADDRESSES.clone(), _ -> false);
    private final List<HttpServer> servers = new ArrayList<>();
    private final Map<InetAddress, Set<InetSocketAddress>> clients = new ConcurrentHashMap<>();
    private final Set<String> hosts = ConcurrentHashMap.newKeySet();
    private int port;

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
        http.close();
    }

    private void serve(int count) throws IOException {
        for (int i = 0; i < count; i++) {
            servers.add(HttpServer.create(new InetSocketAddress(ADDRESSES[i], port), 0, "/", this::answer));
            servers.getLast().start();
            port = servers.getLast().getAddress().getPort();
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            clients.computeIfAbsent(exchange.getLocalAddress().getAddress(), _ -> ConcurrentHashMap.newKeySet())
                    .add(exchange.getRemoteAddress());
            hosts.add(exchange.getRequestHeaders().getFirst("Host"));
            exchange.sendResponseHeaders(200, 4);
            exchange.getResponseBody().write("rows".getBytes(UTF_8));
        }
    }

    private InputStream begin(SdkHttpMethod method) throws IOException {
        SdkHttpRequest request = SdkHttpRequest.builder()
                .method(method)
                .uri(URI.create("http://store.invalid:" + port + "/key"))
                .build();
        return http.prepareRequest(HttpExecuteRequest.builder().request(request).build())
                .call()
                .responseBody()
                .orElseThrow();
    }

    private void readAtOnce(int count) throws IOException {
        List<InputStream> bodies = new ArrayList<>();
        while (bodies.size() < count) {
            bodies.add(begin(SdkHttpMethod.GET));
        }
        for (InputStream body : bodies) {
            assertThat(body).hasContent("rows");
        }
    }

    @Test
    void connectionsSpreadOverTheAddressesOfANameAndAreUsedAgain() throws IOException {
        serve(3);
        readAtOnce(12);
        readAtOnce(12);
        assertThat(clients.values()).hasSize(3).allMatch(own -> own.size() == 4);
        assertThat(hosts).containsExactly("store.invalid:" + port);
    }

    @Test
    void anAddressThatIsDeadOrDiesFailsNoRequest() throws IOException {
        serve(2);
        readAtOnce(6);
        servers.removeLast().stop(0);
        readAtOnce(6);
        assertThat(clients.get(ADDRESSES[0])).hasSize(6);

        servers.removeLast().stop(0);
        assertThatThrownBy(() -> readAtOnce(1)).isInstanceOf(IOException.class);
    }

    @Test
    void aWriteIsNotSentIntoAConnectionThatTheStoreHasClosed() throws IOException {
        serve(3);
        readAtOnce(3);
        servers.forEach(server -> server.stop(0));
        servers.clear();
        serve(3);
        assertThat(begin(SdkHttpMethod.PUT)).hasContent("rows");
    }

    @Test
    void aProxyThatIsSetGetsTheRequests() throws IOException {
        List<String> targets = new CopyOnWriteArrayList<>();
        try (MockStore proxy = new MockStore(exchange -> {
            targets.add(exchange.getRequestURI().toString());
            return Answer.OK;
        })) {
            System.setProperty("http.proxyHost", proxy.endpoint().getHost());
            System.setProperty(
                    "http.proxyPort", Integer.toString(proxy.endpoint().getPort()));
            new S3Store(MockStore.settingsOf(URI.create("http://store.invalid"))).delete(OBJECT);
        } finally {
            List.of("http.proxyHost", "http.proxyPort").forEach(System::clearProperty);
        }
        assertThat(targets).containsExactly("http://store.invalid/bucket/key");
    }

    @Test
    void everyReadOfARangeAcceptsGzipWithoutSigningThat() throws IOException {
        List<String> signatures = new CopyOnWriteArrayList<>();
        try (MockStore google = new MockStore(exchange -> {
            signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
            return "gzip".equals(exchange.getRequestHeaders().getFirst("Accept-Encoding"))
                    ? new Answer(206, "gz", "ETag", "1", "Content-Encoding", "gzip")
                    : new Answer(200, "the unpacked text", "ETag", "W/1");
        })) {
            S3Store store = new S3Store(new S3Settings(
                    List.of(google.endpoint()), "auto", "id", "secret", "", false, S3Settings.DEFAULT_TIMEOUT));
            // The second does without the SDK.
            for (int i = 0; i < 2; i++) {
                ByteBuffer bytes = ByteBuffer.allocate(2);
                store.read(OBJECT, "1", 0, 2).copy(0, 2, bytes);
                assertThat(bytes.array()).asString(UTF_8).isEqualTo("gz");
            }
        }
        assertThat(signatures).isNotEmpty().noneMatch(signature -> signature.contains("accept-encoding"));
    }
}
