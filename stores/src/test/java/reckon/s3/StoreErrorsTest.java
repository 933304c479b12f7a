package reckon.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchRuntimeException;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.Failures;
import reckon.plan.ReckonException;
import reckon.s3.MockStore.Answer;

@Execution(ExecutionMode.CONCURRENT)
class StoreErrorsTest {
    private static final S3Address OBJECT = new S3Address("bucket", "a/b");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Error><Code>SlowDown</Code></Error>",
                "<?xml version='1.0'?>\n  \n<Error xmlns='x'><Code>AccessDenied</Code></Error>",
                "<Error/>"
            })
    void anErrorUnderStatus200FailsEveryKindOfRequest(String error, @TempDir Path folder) throws IOException {
        AtomicInteger requests = new AtomicInteger();
        List<String> done = new CopyOnWriteArrayList<>();
        try (MockStore mock = new MockStore(exchange -> {
            if (requests.getAndIncrement() % 2 == 0) {
                return new Answer(200, error);
            }
            done.add(exchange.getRequestMethod());
            return soundAnswer(exchange);
        })) {
            S3Store store = new S3Store(mock.settings());
            Path file = Files.write(folder.resolve("file"), new byte[4]);
            assertThat(store.create(OBJECT, new byte[1])).isTrue();
            store.put(OBJECT, new byte[1]);
            assertThat(store.uploadAnew(file, () -> OBJECT, 0, () -> false).address())
                    .isEqualTo(OBJECT);
            store.delete(OBJECT);
            assertThat(store.parse(OBJECT, in -> new String(in.readAllBytes(), UTF_8)))
                    .contains("rows");
            assertThat(store.list("bucket", "a/")).hasSize(1);
            new Uploads(new Gateways(mock.settings()), S3Settings.DEFAULT_TIMEOUT, 2).upload(file, OBJECT);
        }
        assertThat(done).containsExactly("PUT", "PUT", "PUT", "DELETE", "GET", "GET", "POST", "PUT", "PUT", "POST");
    }

    private static Answer soundAnswer(HttpExchange exchange) {
        String query = String.valueOf(exchange.getRequestURI().getQuery());
        if (query.contains("list-type")) {
            return new Answer(
                    200,
                    "<ListBucketResult><IsTruncated>false</IsTruncated>"
                            + "<Contents><Key>a/b</Key><Size>4</Size><ETag>1</ETag></Contents></ListBucketResult>");
        }
        return switch (exchange.getRequestMethod()) {
            case "POST" -> new Answer(200, "<Result><UploadId>7</UploadId><ETag>1</ETag></Result>");
            case "GET" -> new Answer(200, "rows", "ETag", "1");
            default -> Answer.OK;
        };
    }

    @Test
    void anObjectMayHoldTheTextOfAnError() throws IOException {
        String text = "<Error><Code>InternalError</Code></Error>";
        try (MockStore mock = new MockStore(_ -> new Answer(200, text, "ETag", "1"))) {
            assertThat(new S3Store(mock.settings()).parse(OBJECT, in -> new String(in.readAllBytes(), UTF_8)))
                    .contains(text);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<html>Back soon</html>"})
    void aProxysOwnAnswerMakesNoMissingObjectExist(String page) throws IOException {
        AtomicInteger reads = new AtomicInteger();
        try (MockStore mock =
                new MockStore(request -> request.getRequestMethod().equals("GET") && reads.getAndIncrement() == 0
                        ? new Answer(200, page)
                        : Answer.error(404, "NoSuchKey"))) {
            assertThat(new S3Store(mock.settings()).head(OBJECT)).isEmpty();
        }
    }

    @Test
    void aProxysOwnPageConfirmsNoWrite() throws IOException {
        assertThat(triesOfAWriteAfter(new Answer(200, "<html>Back soon</html>")))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"RequestLimitExceeded", "BandwidthLimitExceeded", "PriorRequestNotComplete", "RequestTimeout"})
    void whatTheSdkCallsTransientIsTriedAgain(String code) throws IOException {
        assertThat(triesOfAWriteAfter(Answer.error(400, code))).isEqualTo(2);
    }

    private static int triesOfAWriteAfter(Answer first) throws IOException {
        AtomicInteger requests = new AtomicInteger();
        try (MockStore mock = new MockStore(_ -> requests.getAndIncrement() == 0 ? first : Answer.OK)) {
            new S3Store(mock.settings()).put(OBJECT, new byte[1]);
        }
        return requests.get();
    }

    @Test
    void aStoreThatRefusesConnectionsIsUnreachable(@TempDir Path folder) throws IOException {
        Path file = Files.write(folder.resolve("file"), new byte[4]);
        // It keeps the port from others, and does not listen.
        try (Socket deaf = new Socket()) {
            deaf.bind(new InetSocketAddress("127.0.0.1", 0));
            S3Store store = new S3Store(MockStore.settingsOf(URI.create("http://127.0.0.1:" + deaf.getLocalPort())));
            assertThatThrownBy(() -> store.uploadAnew(file, () -> OBJECT, 0, () -> false))
                    .isInstanceOfSatisfying(
                            ReckonException.class,
                            e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.UNREACHABLE));
        }
    }

    @Test
    void internalErrorsThatLastAreAnOutage() throws IOException {
        try (MockStore mock = new MockStore(_ -> Answer.error(500, "InternalError"))) {
            assertThatThrownBy(() -> new S3Store(mock.settings()).list("bucket", "a/"))
                    .matches(ReckonException::isOutage);
        }
    }

    @Test
    void aStoreThatTurnsOneMachineAwaySaysNothingOfTheFile() throws IOException {
        try (MockStore mock = new MockStore(_ -> Answer.error(400, "InvalidToken"))) {
            RuntimeException refusal = catchRuntimeException(() -> new S3Store(mock.settings()).list("bucket", "a/"));
            assertThat(Failures.of("a/b", ReckonException.Kind.UNREADABLE, refusal))
                    .hasFieldOrPropertyWithValue("kind", ReckonException.Kind.UNREADABLE);
        }
    }

    @Test
    void throttlingThatLastsHasAKindOfItsOwn() throws IOException {
        try (MockStore mock = new MockStore(_ -> Answer.error(400, "RequestThrottled"))) {
            assertThatThrownBy(() -> new S3Store(mock.settings()).delete(OBJECT))
                    .isInstanceOfSatisfying(
                            ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.THROTTLED));
        }
    }
}
