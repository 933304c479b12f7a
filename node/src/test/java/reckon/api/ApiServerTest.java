package reckon.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.plan.ReckonException;

class ApiServerTest {
    private record Answer(int status, String body) {}

    private final Semaphore begun = new Semaphore(0);
    private final Semaphore mayEnd = new Semaphore(0);
    private ApiServer server;
    private int port;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("token"), "t");
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        server = new ApiServer(
                new Address("127.0.0.1", port),
                new Credentials(folder),
                List.of(
                        Route.post("/runs", request -> Optional.of(request.bodyAs(PipelineRequest.class))),
                        Route.get("/names/*", request -> Optional.of(request.argument())),
                        Route.get("/open", _ -> Optional.of("ready")).openTo(null),
                        Route.slowGet("/fails/*", ApiServerTest::fail),
                        Route.post("/fails/*", ApiServerTest::fail),
                        Route.get("/slow", _ -> slow()),
                        Route.post("/slow", _ -> slow())));
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void textArrivesAsItWasTyped() throws IOException {
        String fields =
                "\"variables\":{\"c\":\"Müller 😀\",\"d\":\"\",\"rate\":1.10},\"expect_files\":900,\"expect\":null";
        Answer answer = call("/runs", submission(fields).getBytes(UTF_8));
        assertThat(answer.body())
                .contains("{\"c\":\"Müller 😀\",\"d\":\"\",\"rate\":\"1.10\"}", "\"expect_files\":900")
                .doesNotContain("\"expect\"");
        assertThat(call("/names/M%C3%BCller+1", null).body()).isEqualTo("\"Müller+1\"");
    }

    @Test
    void anotherEncodingIsRefused() throws IOException {
        Answer refusal = new Answer(400, "{\"error\":\"the request is not UTF-8 text\"}");
        assertThat(call("/runs", submission("\"key\":\"Müller\"").getBytes(ISO_8859_1)))
                .isEqualTo(refusal);
        assertThat(call("/names/M%FCller", null)).isEqualTo(refusal);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"expect\":[]",
                "\"expect\":\"\"",
                "\"expect\":[null]",
                "\"expect\":[{\"path\":\"a\",\"checksum\":\"\"}]",
                "\"expect\":[{\"path\":\"a\",\"bytes\":\"\"}]",
                "\"expect_files\":\"\"",
                "\"expect_files\":\" \"",
                "\"expect_files\":41.9",
                "\"max_rejects\":\"\"",
                "\"again\":\"\"",
                "\"variables\":{\"day\":null}",
                "\"variables\":{\"day\":\"4\",\"day\":\"5\"}",
                "\"without\":[null]",
                "\"variables\":{\"c\":\"M\\udcfcller\"}",
                "\"variables\":{\"\\udcfc\":\"x\"}"
            })
    void aFieldThatWouldHaveToBeGuessedIsRefused(String field) throws IOException {
        assertThat(call("/runs", submission(field).getBytes(UTF_8)).status()).isEqualTo(400);
    }

    @Test
    void anOptionInTheAddressIsNotPassedOver() throws IOException {
        Answer answer =
                call("/runs?wait=60&dry_run=true", submission("\"key\":\"k\"").getBytes(UTF_8));
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.body()).contains("`dry_run`");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "mounts":["a"]          | `mounts` must be an object
            "without":"a"           | `without` must be a list
            "dry_run":"yes"         | `dry_run` must be true or false
            "variables":{"day":{}}  | `variables.day` must be a text
            "expect_files":1.5      | `expect_files` must be a whole number
            "without":[null]        | `without.0` cannot be null
            "dryrun":true           | has no field `dryrun`
            """)
    void aWrongFieldIsNamed(String field, String error) throws IOException {
        assertThat(call("/runs", submission(field).getBytes(UTF_8)).body()).contains(error);
    }

    @Test
    void nullIsNoRequest() throws IOException {
        assertThat(call("/runs", "null".getBytes(UTF_8)).status()).isEqualTo(400);
    }

    @Test
    void aRequestFarOverTheLimitGetsItsRefusal() throws IOException {
        assertThat(call("/runs", new byte[48 << 20]).status()).isEqualTo(413);
    }

    @Test
    void largeRequestsTakeTurnsAndSmallOnesPass() throws Exception {
        byte[] large = new byte[Request.SMALL_BYTES + 1];
        for (int ticket = 0; ticket <= Request.MOST_LARGE; ticket++) {
            assertThat(call("/slow?wait=0&ticket=" + ticket, large).status()).isEqualTo(202);
        }
        assertThat(call("/runs", submission("\"key\":\"k\"").getBytes(UTF_8)).status())
                .isEqualTo(200);
        assertThat(begun.tryAcquire(Request.MOST_LARGE, 1, TimeUnit.MINUTES)).isTrue();
        assertThat(begun.tryAcquire(200, TimeUnit.MILLISECONDS)).isFalse();

        mayEnd.release(Request.MOST_LARGE + 1);
        assertThat(call("/slow?wait=60&ticket=" + Request.MOST_LARGE, large).status())
                .isEqualTo(200);
    }

    /** The JDK lets 50 wait by default, and some systems allow no more than 128. */
    @Test
    void aBurstOfClientsWaitsForAServerThatAcceptsNobodyYet(@TempDir Path folder) throws IOException {
        HttpServer busy = ApiServer.listening(new Address("127.0.0.1", 0), new Credentials(folder));
        try {
            for (int client = 1; client <= 120; client++) {
                // It stays in the server's queue after it is closed.
                try (Socket link = new Socket()) {
                    assertThatCode(() -> link.connect(busy.getAddress(), 20_000))
                            .as("client %d connects", client)
                            .doesNotThrowAnyException();
                }
            }
        } finally {
            // Only a server that has run gives its port back.
            busy.start();
            busy.stop(0);
        }
    }

    @Test
    void pollsWhoseClientsHaveGoneLeaveRoomForOthers() throws Exception {
        for (int poll = 1; poll <= 1100; poll++) {
            try (Socket client = new Socket(InetAddress.getLoopbackAddress(), port)) {
                client.getOutputStream()
                        .write("GET /slow?wait=3600 HTTP/1.1\r\nAuthorization: Bearer t\r\n\r\n".getBytes(UTF_8));
                assertThat(begun.tryAcquire(1, TimeUnit.MINUTES))
                        .as("poll %d is served", poll)
                        .isTrue();
            }
        }
        assertThat(call("/names/a", null).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "GET, UNREACHABLE, 503, 1",
        "GET, THROTTLED, 503, 1",
        "GET, TRANSIENT, 503, 1",
        "GET, DATA, 422,",
        "POST, UNREACHABLE, 503, 1",
        "POST, TRANSIENT, 422,"
    })
    void aClientIsToldToAskAgainWhileTheStoreIsAway(String method, String kind, int status, String retryAfter)
            throws IOException {
        HttpURLConnection link = open("/fails/" + kind);
        link.setRequestMethod(method);
        link.setRequestProperty("Authorization", "Bearer t");
        assertThat(link.getResponseCode()).isEqualTo(status);
        assertThat(link.getHeaderField("Retry-After")).isEqualTo(retryAfter);
        link.disconnect();
    }

    @ParameterizedTest
    @CsvSource({"/open, 200", "/names/a, 401"})
    void aRouteThatNeedsNoTokenAnswersHead(String path, int status) throws IOException {
        HttpURLConnection link = open(path);
        link.setRequestMethod("HEAD");
        assertThat(link.getResponseCode()).isEqualTo(status);
        link.disconnect();
    }

    private static Optional<?> fail(Request request) {
        throw new ReckonException(ReckonException.Kind.valueOf(request.argument()), "no luck");
    }

    private HttpURLConnection open(String path) throws IOException {
        return (HttpURLConnection)
                URI.create("http://127.0.0.1:" + port + path).toURL().openConnection();
    }

    private Optional<?> slow() {
        begun.release();
        try {
            mayEnd.acquire();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return Optional.of("done");
    }

    private static String submission(String fields) {
        return "{\"sql\":\"SELECT 1\",\"input\":\"/in\"," + fields + "}";
    }

    private Answer call(String path, byte[] body) throws IOException {
        HttpURLConnection link = open(path);
        link.setRequestProperty("Authorization", "Bearer t");
        if (body != null) {
            link.setDoOutput(true);
            link.setFixedLengthStreamingMode(body.length);
            try (OutputStream request = link.getOutputStream()) {
                request.write(body);
            }
        }
        int status = link.getResponseCode();
        try (var answer = status < 400 ? link.getInputStream() : link.getErrorStream()) {
            return new Answer(status, new String(answer.readAllBytes(), UTF_8));
        }
    }
}
