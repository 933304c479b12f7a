package reckon.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.List;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;

/** Takes uploads through the whole SDK, with made-up keys, to an HTTP client that has no socket and drops them. */
final class UploadRehearsal implements SdkHttpClient {
    private static final int UPLOADS = 100;
    private static final int BYTES = 256 << 10;
    private static final int OK = 200;

    private UploadRehearsal() {}

    static void run() {
        List<URI> nowhere = List.of(URI.create("http://rehearsal.invalid"));
        Gateways gateways = new Gateways(
                new S3Settings(nowhere, "nowhere", "made", "up", "", false, S3Settings.DEFAULT_TIMEOUT),
                new UploadRehearsal());
        Uploads uploads = new Uploads(gateways, S3Settings.DEFAULT_TIMEOUT, Uploads.PART_BYTES);
        byte[] body = new byte[BYTES];
        S3Address object = new S3Address("rehearsal", "table/file");
        for (int i = 0; i < UPLOADS; i++) {
            var _ = uploads.putAnew(() -> new ByteArrayInputStream(body), BYTES, () -> object, i, () -> false);
        }
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                try (InputStream body =
                        request.contentStreamProvider().orElseThrow().newStream()) {
                    body.transferTo(OutputStream.nullOutputStream());
                }
                return HttpExecuteResponse.builder()
                        .response(SdkHttpResponse.builder().statusCode(OK).build())
                        .build();
            }

            @Override
            public void abort() {}
        };
    }

    @Override
    public void close() {}
}
