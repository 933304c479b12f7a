package reckon.api;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import reckon.net.Address;
import reckon.net.Credentials;

/** Asks the leader on behalf of a client, with that client's token. */
final class Relay implements AutoCloseable {
    private static final int CHECK_MILLIS = 50;

    private final Credentials credentials;
    private final Membership membership;
    private @Nullable HttpClient client;

    Relay(Credentials credentials, Membership membership) {
        this.credentials = credentials;
        this.membership = membership;
    }

    /** Blocks while that coordinator counts as the leader. Empty if it cannot be reached, or does not lead. */
    Optional<Route.Answer> ask(String leader, String method, String target, String authorization, byte[] body) {
        CompletableFuture<HttpResponse<byte[]>> response = client().sendAsync(
                        HttpRequest.newBuilder(URI.create(Https.originOf(Address.parse(leader)) + target))
                                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                                .header("Authorization", authorization)
                                .header(Hop.HEADER, Hop.RELAYED.name())
                                .build(),
                        HttpResponse.BodyHandlers.ofByteArray());
        try {
            do {
                try {
                    return answerOf(response.get(CHECK_MILLIS, TimeUnit.MILLISECONDS));
                } catch (TimeoutException _) {
                    // A leader that is paused never answers, so look whether it still leads.
                }
            } while (leader.equals(membership.otherLeader()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException e) {
            return Optional.empty();
        } finally {
            response.cancel(true);
        }
        return Optional.empty();
    }

    private static Optional<Route.Answer> answerOf(HttpResponse<byte[]> response) {
        return response.headers()
                .firstValue("Content-Type")
                .filter(_ -> response.statusCode() != 307)
                .map(type -> new Route.Answer(response.statusCode(), new Route.Page(type, response.body())));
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
