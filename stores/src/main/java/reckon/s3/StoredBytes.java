package reckon.s3;

import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Has a read of a range accept gzip. Otherwise Google unpacks an object that is marked as gzip, and ignores the range. The header is
 * added after signing, since Google changes it before it checks the signature.
 */
record StoredBytes(SdkHttpClient http) implements SdkHttpClient {
    private static final String HEADER = "Accept-Encoding";

    /** A signed read that has this already need not be copied. */
    static void askFor(SdkHttpRequest.Builder read) {
        read.putHeader(HEADER, "gzip");
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        SdkHttpRequest head = request.httpRequest();
        if (head.method() != SdkHttpMethod.GET
                || head.firstMatchingHeader("Range").isEmpty()
                || head.firstMatchingHeader(HEADER).isPresent()) {
            return http.prepareRequest(request);
        }
        return http.prepareRequest(HttpExecuteRequest.builder()
                .request(head.copy(StoredBytes::askFor))
                .build());
    }

    @Override
    public void close() {
        http.close();
    }
}
