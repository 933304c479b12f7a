package reckon.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;

/** Has each request wait for the {@link Throttle} of its host. Safe for any thread. */
final class Throttles implements SdkHttpClient {
    private record Place(String host, int port) {}

    private final SdkHttpClient http;
    private final Map<Place, Throttle> byPlace = new ConcurrentHashMap<>();

    Throttles(SdkHttpClient http) {
        this.http = http;
    }

    static boolean asksToSlowDown(int status) {
        return status == HttpStatusCode.SERVICE_UNAVAILABLE || status == HttpStatusCode.THROTTLING;
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        SdkHttpRequest head = request.httpRequest();
        ExecutableHttpRequest prepared = http.prepareRequest(request);
        // Writes have a limit of their own, and are too few to reach it. They also take long, and would hold up the
        // reads.
        if (request.contentStreamProvider().isPresent()) {
            return prepared;
        }
        Throttle throttle = byPlace.computeIfAbsent(new Place(head.host(), head.port()), _ -> new Throttle());
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                Throttle.Turn turn = turnIn(throttle, head.encodedPath());
                boolean isThrottled = false;
                try {
                    HttpExecuteResponse answer = prepared.call();
                    isThrottled = asksToSlowDown(answer.httpResponse().statusCode());
                    return answer;
                } finally {
                    turn.end(isThrottled);
                }
            }

            @Override
            public void abort() {
                prepared.abort();
            }
        };
    }

    private static Throttle.Turn turnIn(Throttle throttle, String path) throws InterruptedIOException {
        try {
            return throttle.await(path);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while the store was throttling");
        }
    }

    @Override
    public void close() {
        http.close();
    }
}
