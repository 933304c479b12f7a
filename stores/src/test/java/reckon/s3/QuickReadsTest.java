package reckon.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;
import reckon.s3.MockStore.Answer;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

class QuickReadsTest {
    private static final S3Address OBJECT = new S3Address("bucket", "key");
    private static final Answer BYTES = new Answer(206, "234", "ETag", "\"1\"");

    @Test
    void signsAsTheSdkDoesAcrossDaysAndKeys() {
        ReadSigner signer = new ReadSigner("eu-west-1");
        SdkHttpRequest request = SdkHttpRequest.builder()
                .method(SdkHttpMethod.GET)
                .uri(URI.create("https://store.invalid/a%20b/c%3D1"))
                .putHeader("Range", "bytes=2-4")
                .build();
        for (AwsCredentials keys :
                List.of(AwsBasicCredentials.create("a", "b"), AwsSessionCredentials.create("c", "d", "e"))) {
            for (String time : List.of("2027-01-04T23:59:59Z", "2027-01-05T00:00:00Z")) {
                Instant now = Instant.parse(time);
                SdkHttpRequest theirs = AwsV4HttpSigner.create()
                        .sign(it -> it.identity(keys)
                                .request(request)
                                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                                .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-1")
                                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                                .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC)))
                        .request();
                assertThat(signer.sign(
                                request.encodedPath(), Map.of("host", request.host(), "range", "bytes=2-4"), keys, now))
                        .containsEntry(
                                "authorization",
                                theirs.firstMatchingHeader("Authorization").orElseThrow());
            }
        }
    }

    @Test
    void aRealStoreServesAnyKeyAtTheFirstTryAndRefusesAnotherVersion() throws IOException {
        LocalS3 server = LocalS3.shared();
        S3Address bucket = server.newBucket();
        S3Store writer = server.store();
        for (String key : List.of("plain", "a b/c+d%.parquet", "day=1/Kühl~*(1)&?#")) {
            writer.put(bucket.resolve(key), "0123456".getBytes(UTF_8));
        }
        S3Settings settings = server.settings(S3Settings.DEFAULT_TIMEOUT, server.endpoint());
        SdkHttpClient http = new Connections(settings.timeout());
        Gateways gateways = new Gateways(settings, http);
        // Not through a store, which repeats a slow read and may give the repeat to the SDK.
        QuickReads quick = new QuickReads(http, new S3Credentials(settings), settings.region());
        AtomicInteger bySdk = new AtomicInteger();
        BiFunction<S3Address, String, String> unraced = (object, version) -> gateways.call(
                "read",
                client -> text(quick.read(
                        new QuickReads.Read(object, version, "bytes=2-4", 3),
                        client,
                        (_, _) -> {
                            bySdk.incrementAndGet();
                            return writer.read(object, version, 2, 3);
                        },
                        body -> new Download(body, 3))));
        assertThat(unraced.apply(bucket.resolve("plain"), "")).isEqualTo("234");
        assertThat(writer.list(bucket.bucket(), ""))
                .hasSize(3)
                .allSatisfy(object -> assertThat(unraced.apply(object.address(), object.version()))
                        .isEqualTo("234"));
        assertThat(bySdk).hasValue(1);

        S3Store store = new S3Store(gateways, settings.timeout());
        assertThat(read(store, bucket.resolve("plain"), "")).isEqualTo("234");
        assertThatThrownBy(() -> read(store, bucket.resolve("plain"), "\"other\""))
                .isInstanceOfSatisfying(
                        ReckonException.class,
                        e -> assertThat(S3Store.isGone(e)).isTrue());
    }

    @Test
    void theSdkTakesOverUntilAReadSucceeds() throws IOException {
        List<Boolean> bySdk = new CopyOnWriteArrayList<>();
        try (MockStore mock = new MockStore(exchange -> {
            if (!exchange.getRequestURI().getPath().endsWith("later")) {
                return BYTES;
            }
            bySdk.add(isBySdk(exchange));
            return bySdk.size() <= 2 ? Answer.error(500, "InternalError") : BYTES;
        })) {
            S3Store store = new S3Store(mock.settings());
            assertThat(read(store, OBJECT, "")).isEqualTo("234");
            assertThat(read(store, OBJECT.resolve("later"), "")).isEqualTo("234");
            assertThat(read(store, OBJECT.resolve("later"), "")).isEqualTo("234");
            assertThat(bySdk).containsExactly(false, true, true, false);
        }
    }

    /** Throttling is the one error that says nothing against the request itself. */
    @ParameterizedTest
    @ValueSource(ints = {503, 429})
    void aThrottledReadIsRepeatedWithoutTheSdk(int status) throws IOException {
        List<Boolean> bySdk = new CopyOnWriteArrayList<>();
        try (MockStore mock = new MockStore(exchange -> {
            if (!exchange.getRequestURI().getPath().endsWith("later")) {
                return BYTES;
            }
            bySdk.add(isBySdk(exchange));
            return bySdk.size() <= 2 ? Answer.error(status, "SlowDown") : BYTES;
        })) {
            S3Store store = new S3Store(mock.settings());
            assertThat(read(store, OBJECT, "")).isEqualTo("234");
            assertThat(read(store, OBJECT.resolve("later"), "")).isEqualTo("234");
            assertThat(read(store, OBJECT.resolve("later"), "")).isEqualTo("234");
            assertThat(bySdk).hasSizeGreaterThanOrEqualTo(4).containsOnly(false);
        }
    }

    @Test
    void aStoreThatServesOnlyTheSdkIsSoonAskedOnlyByIt() throws IOException {
        AtomicInteger refused = new AtomicInteger();
        try (MockStore mock = new MockStore(exchange -> {
            refused.addAndGet(isBySdk(exchange) ? 0 : 1);
            return isBySdk(exchange) ? BYTES : Answer.error(403, "AccessDenied");
        })) {
            S3Store store = new S3Store(mock.settings());
            for (int i = 0; i < 70; i++) {
                assertThat(read(store, OBJECT, "")).isEqualTo("234");
            }
            assertThat(refused).hasValueBetween(64, 66);
        }
    }

    private static boolean isBySdk(HttpExchange exchange) {
        return exchange.getRequestHeaders().containsKey("amz-sdk-request");
    }

    private static String read(S3Store store, S3Address object, String version) {
        return text(store.read(object, version, 2, 3));
    }

    private static String text(Download download) {
        byte[] bytes = new byte[3];
        try (download) {
            download.copy(0, bytes.length, ByteBuffer.wrap(bytes));
        }
        return new String(bytes, UTF_8);
    }
}
