package reckon.s3;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.IOUtils;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.Header;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Reads ranges through one gateway without the SDK's pipeline, which costs more than the bytes of a request do. It knows
 * only the answer that has those bytes, and throttling. The SDK makes the first read of a bucket, and all after any other answer, until one
 * succeeds. So errors, their retries and the renewal of credentials stay the SDK's. Safe for any thread.
 */
final class QuickReads {
    /** A store that so often serves the SDK's request after refusing ours wants something that only the SDK sends. */
    private static final int MOST_MISSES_IN_A_ROW = 64;

    /** @param version empty for any */
    record Read(S3Address object, String version, String range, int length) {}

    /** Takes the body of an answer that has the bytes. */
    interface Receiver {
        Download receive(InputStream body) throws IOException;
    }

    interface BySdk {
        Download send(S3Client client, Receiver receiver) throws IOException;
    }

    private final SdkHttpClient http;
    private final AwsCredentialsProvider credentials;
    private final ReadSigner signer;
    /** By bucket: where the SDK would look for a key of one letter. */
    private final Map<String, URL> proven = new ConcurrentHashMap<>();

    private final AtomicInteger misses = new AtomicInteger();

    QuickReads(SdkHttpClient http, AwsCredentialsProvider credentials, String region) {
        this.http = http;
        this.credentials = credentials;
        signer = new ReadSigner(region);
    }

    /** @param bySdk the same read */
    Download read(Read read, S3Client client, BySdk bySdk, Receiver receiver) throws IOException {
        String bucket = read.object().bucket();
        URL example = proven.get(bucket);
        if (example != null) {
            Optional<Download> bytes = send(read, example, receiver);
            if (bytes.isPresent()) {
                misses.set(0);
                return bytes.get();
            }
            proven.remove(bucket);
        }
        Download bytes = bySdk.send(client, receiver);
        if (misses.addAndGet(example == null ? 0 : 1) < MOST_MISSES_IN_A_ROW) {
            proven.computeIfAbsent(
                    bucket,
                    _ -> client.utilities().getUrl(it -> it.bucket(bucket).key("k")));
        }
        return bytes;
    }

    private Optional<Download> send(Read read, URL example, Receiver receiver) throws IOException {
        ExecutableHttpRequest request = http.prepareRequest(
                HttpExecuteRequest.builder().request(signed(read, example)).build());
        HttpExecuteResponse answer = request.call();
        SdkHttpResponse head = answer.httpResponse();
        if (Throttles.asksToSlowDown(head.statusCode())) {
            answer.responseBody().ifPresent(IOUtils::closeQuietly);
            throw S3Exception.builder()
                    .statusCode(head.statusCode())
                    .awsErrorDetails(AwsErrorDetails.builder()
                            .errorCode("SlowDown")
                            .errorMessage("The store asks for fewer requests.")
                            .serviceName("S3")
                            .build())
                    .build();
        }
        if (!head.isSuccessful()
                || answer.responseBody().isEmpty()
                || head.firstMatchingHeader("ETag").isEmpty()
                || !head.firstMatchingHeader(Header.CONTENT_LENGTH)
                        .orElse("")
                        .equals(Integer.toString(read.length()))) {
            request.abort();
            return Optional.empty();
        }
        try (AbortableInputStream body = answer.responseBody().get()) {
            return Optional.of(receiver.receive(body));
        }
    }

    private SdkHttpRequest signed(Read read, URL example) {
        String folder = example.getPath().substring(0, example.getPath().length() - 1);
        String path = folder + SdkHttpUtils.urlEncodeIgnoreSlashes(read.object().key());
        SdkHttpRequest.Builder request = SdkHttpRequest.builder()
                .method(SdkHttpMethod.GET)
                .protocol(example.getProtocol())
                .host(example.getHost())
                .port(example.getPort())
                .encodedPath(path);
        boolean namesPort = !SdkHttpUtils.isUsingStandardPort(example.getProtocol(), example.getPort());
        Map<String, String> headers = new HashMap<>();
        headers.put("host", namesPort ? example.getAuthority() : example.getHost());
        headers.put("range", read.range());
        if (!read.version().isEmpty()) {
            headers.put("if-match", read.version());
        }
        signer.sign(path, headers, credentials.resolveCredentials(), Instant.now())
                .forEach(request::putHeader);
        StoredBytes.askFor(request);
        return request.build();
    }
}
