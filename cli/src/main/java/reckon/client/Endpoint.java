package reckon.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import reckon.api.Hop;
import reckon.api.Https;
import reckon.api.Route;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.plan.ReckonException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BinaryNode;

/** Single requests to one coordinator. HttpURLConnection, because it starts a quarter second sooner than HttpClient. */
public final class Endpoint {
    public record Response(int status, JsonNode body) {}

    /** A socket takes so much without a reader. */
    private static final int BUFFERED_BYTES = 16 << 10;

    /** A coordinator reads no request for longer. */
    private static final Duration LONGEST_UPLOAD = Duration.ofMinutes(1);

    private final Address address;
    private final String token;
    private final @Nullable SSLSocketFactory tls;
    private final @Nullable Path nodes;
    private volatile boolean isKnown;

    public Endpoint(Address address, Credentials credentials) {
        this(address, credentials, null);
    }

    /** @param nodes the folder that must hold the coordinator's own, or null if any will do */
    Endpoint(Address address, Credentials credentials, @Nullable Path nodes) {
        this.nodes = nodes;
        this.address = address;
        token = credentials.token();
        tls = Https.isNeeded(address) ? Https.client(credentials).getSocketFactory() : null;
    }

    /** Has the JDK look through the jars for handlers of URLs, while the caller reads its files. Nothing is connected. */
    public static void prepare() {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                var _ = URI.create("http://localhost").toURL().openConnection(Proxy.NO_PROXY);
            } catch (IOException _) {
                // The first request meets it again.
            }
        });
    }

    public Address address() {
        return address;
    }

    /** A POST when there is a body, else a GET. */
    public Response call(String path, @Nullable Object body, Duration timeout) throws IOException {
        try {
            if (nodes != null && !isKnown) {
                requireFolderIn(nodes, timeout);
            }
            byte[] bytes = body == null ? null : QuickJson.write(body).getBytes(StandardCharsets.UTF_8);
            return bytes == null || bytes.length <= BUFFERED_BYTES
                    ? send(path, bytes, timeout)
                    : sendWatched(path, bytes, timeout);
        } catch (IOException e) {
            // The next answer may come from another process.
            isKnown = false;
            throw e;
        }
    }

    /** A copy of a local cluster's folder has the same ports and the same token. */
    private void requireFolderIn(Path expected, Duration timeout) throws IOException {
        Response self = send("/v1/node", null, timeout);
        Path found = Path.of(self.body().path("dir").asString("")).getParent();
        if (found != null && !(Files.exists(found) && Files.exists(expected) && Files.isSameFile(found, expected))) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "the cluster in %s answers at %s, and not the one in %s. A copy has the ports of its original, so stop one before you use the other."
                            .formatted(found.getParent(), address, expected.getParent()));
        }
        isKnown = self.status() == 200;
    }

    /** Writing has no time-out, so a long body is waited for only while the coordinator answers short questions. */
    private Response sendWatched(String path, byte[] body, Duration timeout) throws IOException {
        FutureTask<Response> sending = new FutureTask<>(() -> send(path, body, timeout));
        Thread.ofPlatform().daemon().start(sending);
        long giveUp = System.nanoTime() + LONGEST_UPLOAD.toNanos();
        do {
            try {
                return sending.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                var _ = send("/v1/node", null, timeout);
            } catch (ExecutionException e) {
                throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        } while (System.nanoTime() - giveUp < 0);
        throw new SocketTimeoutException(address + " did not take the request");
    }

    private Response send(String path, byte @Nullable [] body, Duration timeout) throws IOException {
        URI uri = URI.create((tls == null ? "http://" : "https://") + address + path);
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(tls);
            // Only the cluster's coordinators are trusted, whatever their hosts are called.
            secure.setHostnameVerifier((_, _) -> true);
        }
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) timeout.toMillis());
        connection.setReadTimeout((int) timeout.toMillis());
        connection.setRequestProperty("Authorization", "Bearer " + token);
        connection.setRequestProperty(Hop.HEADER, Hop.REDIRECTABLE.name());
        if (body != null) {
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", "application/json");
            try (OutputStream request = connection.getOutputStream()) {
                request.write(body);
            }
        }
        int status = connection.getResponseCode();
        try (InputStream response = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            byte[] bytes = response == null ? new byte[0] : response.readAllBytes();
            return new Response(
                    status,
                    Route.Page.BYTES.equals(connection.getContentType())
                            ? BinaryNode.valueOf(bytes)
                            : QuickJson.read(bytes));
        } catch (JacksonException e) {
            throw new IOException(address + " did not answer as a coordinator does", e);
        }
    }
}
