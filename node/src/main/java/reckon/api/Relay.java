package reckon.api;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reckon.net.Address;
import reckon.net.Credentials;

/** Asks another coordinator on behalf of a client that would drop its token at a redirect. */
public final class Relay implements AutoCloseable {
    private final Credentials credentials;
    private final String token;
    private @Nullable HttpClient client;

    public Relay(Credentials credentials) {
        this.credentials = credentials;
        token = credentials.token();
    }

    /** It fails with an {@link IOException}, and waits until it is cancelled. */
    public CompletableFuture<Route.Answer> get(Address coordinator, String target) {
        URI uri = URI.create(Https.originOf(coordinator) + target);
        return client().sendAsync(
                        HttpRequest.newBuilder(uri)
                                .header("Authorization", "Bearer " + token)
                                .build(),
                        HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response ->
                        new Route.Answer(response.statusCode(), new Route.Page("application/json", response.body())));
    }

    private synchronized HttpClient client() {
        if (client == null) {
            client = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .sslContext(Https.client(credentials))
                    .build();
        }
        return client;
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.shutdownNow();
        }
    }
}
