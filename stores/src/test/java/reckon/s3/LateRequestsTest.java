package reckon.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.s3.FaultyProxy.Fault;

/** The store's time-out is longer than the test's, so only a repeat beside the first request can end these calls. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LateRequestsTest {
    private static final Duration NEVER = Duration.ofMinutes(5);

    @TempDir
    Path folder;

    private final AtomicInteger names = new AtomicInteger();
    /** More than the sockets' buffers hold. */
    private final byte[] bytes = new byte[8 << 20];

    private LocalS3 server;
    private S3Address bucket;

    @BeforeEach
    void start() throws IOException {
        server = LocalS3.shared();
        bucket = server.newBucket();
        new Random(1).nextBytes(bytes);
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENCE", "HOLD"})
    void lateUploadGoesThroughAnotherGatewayAndItsOwnIsAvoided(Fault fault) throws IOException {
        AtomicInteger requests = new AtomicInteger();
        IntFunction<Fault> spoilsFirst = _ -> requests.getAndIncrement() == 0 ? fault : Fault.NONE;
        try (FaultyProxy one = proxy(spoilsFirst);
                FaultyProxy other = proxy(spoilsFirst)) {
            S3Store store = new S3Store(server.settings(NEVER, one.endpoint(), other.endpoint()));
            // One repeat, which cannot reach the fault before the first try does.
            AtomicBoolean repeated = new AtomicBoolean();
            S3Address object = upload(store, () -> requests.get() > 0 && !repeated.getAndSet(true));
            assertThat(object.key()).isNotEqualTo("try-0");
            assertThat(server.store().parse(object, InputStream::readAllBytes)).contains(bytes);

            FaultyProxy slow = one.faults.get() == 1 ? one : other;
            int before = slow.requests.get();
            upload(store, () -> false);
            assertThat(slow.requests).hasValue(before);
        }
    }

    @Test
    void largeUploadTakesAGatewayThatAnswersItsProbe() throws IOException {
        try (ServerSocket deaf = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                FaultyProxy sound = proxy(_ -> Fault.NONE)) {
            URI inTurn = URI.create("http://127.0.0.1:" + deaf.getLocalPort());
            S3Store store = new S3Store(server.settings(NEVER, inTurn, sound.endpoint()));
            assertThat(upload(store, () -> false).key()).isEqualTo("try-0");
        }
    }

    @Test
    void nothingIsRepeatedUntilTheStoreHasRoom() throws IOException {
        try (FaultyProxy only = proxy(request -> request == 0 ? Fault.HOLD : Fault.NONE)) {
            AtomicInteger refusals = new AtomicInteger();
            AtomicInteger requestsWhileFull = new AtomicInteger();
            upload(new S3Store(server.settings(NEVER, only.endpoint())), () -> {
                if (only.requests.get() == 0 || refusals.incrementAndGet() < 20) {
                    requestsWhileFull.set(only.requests.get());
                    return false;
                }
                return true;
            });
            assertThat(requestsWhileFull).hasValue(1);
            assertThat(only.requests).hasValueGreaterThan(1);
        }
    }

    @Test
    void smallRequestsGetPastAGatewayThatHoldsThem() throws IOException {
        S3Address object = bucket.resolve("record");
        pastHoldingGateway(store -> store.create(object, new byte[] {7}));
        pastHoldingGateway(
                store -> assertThat(store.parse(object, InputStream::read)).contains(7));
        pastHoldingGateway(store -> assertThat(store.head(object)).isPresent());
        pastHoldingGateway(store -> assertThat(store.list(bucket.bucket(), "")).hasSize(1));
        pastHoldingGateway(store -> assertThat(store.listAfter(bucket, "a", 5)).hasSize(1));
    }

    private void pastHoldingGateway(Consumer<S3Store> call) throws IOException {
        AtomicInteger requests = new AtomicInteger();
        IntFunction<Fault> holdsFirst = _ -> requests.getAndIncrement() == 0 ? Fault.HOLD : Fault.NONE;
        try (FaultyProxy one = proxy(holdsFirst);
                FaultyProxy other = proxy(holdsFirst)) {
            call.accept(new S3Store(server.settings(NEVER, one.endpoint(), other.endpoint())));
        }
    }

    private FaultyProxy proxy(IntFunction<Fault> faultOfRequest) throws IOException {
        return new FaultyProxy(server.endpoint(), faultOfRequest);
    }

    private S3Address upload(S3Store store, BooleanSupplier mayRepeat) throws IOException {
        Path file = Files.write(folder.resolve("file"), bytes);
        return store.uploadAnew(file, () -> bucket.resolve("try-" + names.getAndIncrement()), 0, mayRepeat)
                .address();
    }
}
