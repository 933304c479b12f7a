package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.ReckonException;
import reckon.s3.FaultyProxy.Fault;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class S3StoreTest {
    private static final Duration SHORT = Duration.ofSeconds(1);

    @TempDir
    Path folder;

    private LocalS3 server;
    private S3Address bucket;

    @BeforeEach
    void start() throws IOException {
        server = LocalS3.shared();
        bucket = server.newBucket();
    }

    @Test
    void replacingAnObjectThatIsGoneIsNoFailure() throws IOException {
        // As AWS answers.
        HttpServer aws =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", request -> {
                    request.getRequestBody().readAllBytes();
                    byte[] error = "<Error><Code>NoSuchKey</Code></Error>".getBytes(StandardCharsets.UTF_8);
                    request.sendResponseHeaders(404, error.length);
                    request.getResponseBody().write(error);
                    request.close();
                });
        aws.start();
        try {
            S3Store store = new S3Store(server.settings(
                    S3Settings.DEFAULT_TIMEOUT,
                    URI.create("http://127.0.0.1:" + aws.getAddress().getPort())));
            assertThatCode(() -> store.replace(bucket.resolve("gone"), "version", new byte[1]))
                    .doesNotThrowAnyException();
            assertThatThrownBy(() -> store.create(bucket.resolve("new"), new byte[1]))
                    .matches(S3Store::isRefusal);
        } finally {
            aws.stop(0);
        }
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NONE", "HOLD", "DENY", "DROP_CONDITION", "DROP_IF_MATCH", "HOLD_WITHOUT_IF_MATCH"})
    void everyOtherRequestFailsAndNothingIsLost(Fault fault) throws IOException {
        byte[] bytes = randomBytes(100_000);
        S3Address object = bucket.resolve("a b/c+d%.parquet");
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), n -> n % 2 == 0 ? fault : Fault.NONE)) {
            S3Store store = new S3Store(server.settings(SHORT, proxy.endpoint()));
            store.upload(Files.write(folder.resolve("file"), bytes), object);
            List<S3Store.Listed> listed = store.list(bucket.bucket(), "");
            assertThat(listed).extracting(S3Store.Listed::address).containsExactly(object);

            byte[] range = new byte[50_000];
            store.read(object, listed.getFirst().version(), 1_000, range.length)
                    .copy(0, range.length, ByteBuffer.wrap(range));
            assertThat(range).isEqualTo(Arrays.copyOfRange(bytes, 1_000, 51_000));
            assertThat(proxy.faults.get()).isGreaterThanOrEqualTo(2);
        }
        assertThat(contents(object.key())).isEqualTo(bytes);
    }

    @Test
    void listingGoesOnAcrossPagesWhileThrottled() throws IOException {
        S3Store direct = server.store();
        List<S3Address> objects = IntStream.range(1_000, 2_010)
                .mapToObj(number -> bucket.resolve("night/" + number))
                .gather(Gatherers.mapConcurrent(16, object -> direct.create(object, new byte[1]) ? object : bucket))
                .toList();
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), n -> n == 1 ? Fault.THROTTLE : Fault.NONE)) {
            S3Store store = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
            assertThat(store.list(bucket.bucket(), "night/"))
                    .extracting(S3Store.Listed::address)
                    .isEqualTo(objects);
            assertThat(proxy.requests).hasValue(3);
        }
    }

    @Test
    void gatewayThatStopsTakingBytesDoesNotHoldAnUpload() throws IOException {
        // More than the sockets' buffers hold, so that the writer blocks.
        byte[] bytes = randomBytes(8 << 20);
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), n -> n == 0 ? Fault.SILENCE : Fault.NONE)) {
            S3Store store = new S3Store(server.settings(SHORT, proxy.endpoint()));
            store.upload(Files.write(folder.resolve("file"), bytes), bucket.resolve("large"));
            assertThat(proxy.faults).hasValue(1);
        }
        assertThat(contents("large")).isEqualTo(bytes);
    }

    @Test
    void largeFileGoesInPartsAndAFailedPartAloneIsRepeated() throws IOException {
        byte[] bytes = randomBytes(11 << 20);
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), n -> n == 2 ? Fault.CUT_REQUEST : Fault.NONE)) {
            Gateways gateways = new Gateways(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
            new Uploads(gateways, S3Settings.DEFAULT_TIMEOUT, 5 << 20)
                    .upload(Files.write(folder.resolve("file"), bytes), bucket.resolve("parts"));
            assertThat(proxy.requests).hasValue(1 + 3 + 1 + 1);
        }
        assertThat(contents("parts")).isEqualTo(bytes);
    }

    @Test
    void requestsSpreadOverGatewaysAndAvoidABrokenOne() throws IOException {
        try (FaultyProxy one = new FaultyProxy(server.endpoint(), _ -> Fault.NONE);
                FaultyProxy other = new FaultyProxy(server.endpoint(), _ -> Fault.NONE);
                FaultyProxy broken = new FaultyProxy(server.endpoint(), _ -> Fault.CUT_REQUEST)) {
            URI[] gateways = {one.endpoint(), other.endpoint(), broken.endpoint()};
            S3Store store = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, gateways));
            for (int number = 0; number < 60; number++) {
                store.put(bucket.resolve("p" + number), new byte[2]);
            }
            assertThat(List.of(one.requests.get(), other.requests.get())).allMatch(count -> count > 5);
            assertThat(broken.requests.getAndSet(0)).isBetween(1, 2);

            // These are repeated when late, and a sound gateway that was overtaken once then rightly gets no more.
            S3Store racing = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, gateways));
            for (int number = 0; number < 60; number++) {
                assertThat(racing.create(bucket.resolve("n" + number), new byte[2]))
                        .isTrue();
            }
            assertThat(broken.requests.get()).isBetween(1, 2);
        }
    }

    @Test
    void racedRequestsSpreadWhileNoneIsLate() throws IOException {
        try (FaultyProxy one = new FaultyProxy(server.endpoint(), _ -> Fault.NONE);
                FaultyProxy other = new FaultyProxy(server.endpoint(), _ -> Fault.NONE)) {
            S3Settings settings = server.settings(S3Settings.DEFAULT_TIMEOUT, one.endpoint(), other.endpoint());
            S3Store store = new S3Store(settings);
            for (int number = 0; number < 60; number++) {
                long startNanos = System.nanoTime();
                var _ = store.create(bucket.resolve("n" + number), new byte[2]);
                if (System.nanoTime() - startNanos >= Gateways.PATIENCE.toNanos()) {
                    // It may rightly avoid a gateway now.
                    store = new S3Store(settings);
                }
            }
            assertThat(List.of(one.requests.get(), other.requests.get())).allMatch(count -> count > 5);
        }
    }

    @Test
    void changedObjectIsNamedAndNotRead() throws IOException {
        S3Store store = server.store();
        S3Address object = bucket.resolve("input");
        store.create(object, randomBytes(10));
        String version = store.list(bucket.bucket(), "").getFirst().version();
        assertThat(store.create(object, randomBytes(11))).isFalse();
        store.upload(Files.write(folder.resolve("file"), randomBytes(12)), object);

        assertThatThrownBy(() -> store.read(object, version, 0, 4)).hasMessage(object + " was changed or deleted");
    }

    @Test
    void refusalIsNotRepeatedAndAMissingBucketIsNotAMissingObject() throws IOException {
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), _ -> Fault.NONE)) {
            S3Store store = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
            assertThatThrownBy(() -> store.parse(new S3Address("absent", "key"), InputStream::read))
                    .isInstanceOfSatisfying(
                            ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.DATA))
                    .hasMessageContaining("s3://absent/key");
            assertThat(proxy.requests).hasValue(1);
            assertThat(store.parse(bucket.resolve("absent"), InputStream::read)).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_HEADERS", "NO_ROUTE"})
    void anAnswerThatIsCutOrNotTheStoresSaysNothingOfTheObject(Fault fault) throws IOException {
        S3Address object = bucket.resolve("input");
        server.store().put(object, new byte[] {7, 8});
        AtomicBoolean spoil = new AtomicBoolean(true);
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), _ -> spoil.getAndSet(false) ? fault : Fault.NONE)) {
            S3Store store = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
            String version = store.head(object).orElseThrow().version();
            spoil.set(true);
            ByteBuffer bytes = ByteBuffer.allocate(2);
            store.read(object, version, 0, 2).copy(0, 2, bytes);
            assertThat(bytes.array()).containsExactly(7, 8);
            spoil.set(true);
            assertThat(store.parse(object, InputStream::readAllBytes).orElseThrow())
                    .containsExactly(7, 8);
            assertThat(proxy.faults).hasValue(3);
        }
    }

    private byte[] contents(String key) {
        return server.store()
                .parse(bucket.resolve(key), InputStream::readAllBytes)
                .orElseThrow();
    }

    private static byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        new Random(count).nextBytes(bytes);
        return bytes;
    }
}
