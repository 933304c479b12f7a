package reckon.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PushbackInputStream;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Turns an answer of 200 whose body is an error into one of 500. The SDK does so only for some kinds of request, and a
 * write is not among them.
 */
record ErrorBodies(SdkHttpClient http) implements SdkHttpClient {
    private static final int PEEKED_BYTES = 1024;

    private static final Pattern ERROR = Pattern.compile("\\uFEFF?\\s*(<\\?xml[^>]*>)?\\s*<Error[\\s/>]");

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        ExecutableHttpRequest prepared = http.prepareRequest(request);
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                return checked(request.httpRequest().method(), prepared.call());
            }

            @Override
            public void abort() {
                prepared.abort();
            }
        };
    }

    private static HttpExecuteResponse checked(SdkHttpMethod method, HttpExecuteResponse answer) throws IOException {
        SdkHttpResponse head = answer.httpResponse();
        // An object may hold any bytes.
        boolean isObject =
                method == SdkHttpMethod.GET && head.firstMatchingHeader("ETag").isPresent();
        if (head.statusCode() != HttpStatusCode.OK
                || isObject
                || answer.responseBody().isEmpty()) {
            return answer;
        }
        AbortableInputStream body = answer.responseBody().get();
        PushbackInputStream whole = new PushbackInputStream(body, PEEKED_BYTES);
        byte[] start = whole.readNBytes(PEEKED_BYTES);
        whole.unread(start);
        boolean isError = ERROR.matcher(new String(start, UTF_8)).lookingAt();
        return HttpExecuteResponse.builder()
                .response(isError ? head.copy(it -> it.statusCode(HttpStatusCode.INTERNAL_SERVER_ERROR)) : head)
                .responseBody(AbortableInputStream.create(whole, body))
                .build();
    }

    @Override
    public void close() {
        http.close();
    }
}
