package reckon.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.function.Function;

/** A server on loopback that answers as a test says, for what a real store cannot be made to do. */
final class MockStore implements AutoCloseable {
    record Answer(int status, String body, String... headers) {
        static final Answer OK = new Answer(200, "", "ETag", "\"1\"");

        static Answer error(int status, String code) {
            return new Answer(status, "<Error><Code>" + code + "</Code></Error>");
        }
    }

    private final HttpServer server;

    MockStore(Function<HttpExchange, Answer> answers) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                Answer answer = answers.apply(exchange);
                for (int i = 0; i < answer.headers().length; i += 2) {
                    exchange.getResponseHeaders().add(answer.headers()[i], answer.headers()[i + 1]);
                }
                byte[] body = exchange.getRequestMethod().equals("HEAD")
                        ? new byte[0]
                        : answer.body().getBytes(UTF_8);
                exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
    }

    URI endpoint() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    /** Without keys, and without the instance metadata. */
    S3Settings settings() {
        return settingsOf(endpoint());
    }

    static S3Settings settingsOf(URI endpoint) {
        return new S3Settings(List.of(endpoint), "us-east-1", "", "", "", false, S3Settings.DEFAULT_TIMEOUT);
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
