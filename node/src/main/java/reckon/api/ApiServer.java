package reckon.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.plan.ReckonException;

/** Serves routes to those who have the token, and turns failures into status codes. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final int REQUEST_BYTES = 16 << 20;
    private static final int MOST_CONNECTIONS = 1024;
    private static final int READING_SECONDS = 60;

    private record Reply(int status, Object body) {}

    private record Refusal(String error, @Nullable String leader) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final PendingPosts posts = new PendingPosts(threads);
    private final Waiters waiters = new Waiters(threads, MOST_CONNECTIONS * 3 / 4);
    private final Semaphore largeBodies = new Semaphore(Request.MOST_LARGE, true);
    private final List<Route> routes;
    private final String token;
    private final HttpServer server;

    public ApiServer(Address address, Credentials credentials, List<Route> routes) throws IOException {
        this.routes = routes;
        token = credentials.token();
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(READING_SECONDS));
        System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MOST_CONNECTIONS));
        if (Https.isNeeded(address)) {
            HttpsServer secure = HttpsServer.create();
            secure.setHttpsConfigurator(new HttpsConfigurator(Https.server(credentials)));
            server = secure;
        } else {
            server = HttpServer.create();
        }
        try {
            server.bind(address.forListening(), 0);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(threads);
        server.createContext("/", this::serve);
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = reply(exchange);
            // A client that is still sending would take a refusal for a broken connection.
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            Route.Page page = reply.body() instanceof Route.Page given ? given : Route.Page.json(reply.body());
            exchange.getResponseHeaders().set("Content-Type", page.contentType());
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            exchange.sendResponseHeaders(reply.status(), page.content().length);
            exchange.getResponseBody().write(page.content());
        }
    }

    private Reply reply(HttpExchange exchange) throws IOException {
        if (!hasToken(exchange)) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Reckon: the password is the token\"");
            return refuse(401, "the cluster's token is missing or wrong");
        }
        byte[] start = exchange.getRequestBody().readNBytes(Request.SMALL_BYTES + 1);
        if (start.length <= Request.SMALL_BYTES) {
            return reply(exchange, start);
        }
        if (!awaitTurnForALargeBody()) {
            return refuse(503, "too many large requests are under way; ask again");
        }
        try {
            byte[] rest = exchange.getRequestBody().readNBytes(REQUEST_BYTES + 1 - start.length);
            return reply(
                    exchange,
                    ByteBuffer.allocate(start.length + rest.length)
                            .put(start)
                            .put(rest)
                            .array());
        } finally {
            largeBodies.release();
        }
    }

    /** For half of the time within which a request must have been read, so that its client still gets an answer. */
    private boolean awaitTurnForALargeBody() {
        try {
            return largeBodies.tryAcquire(READING_SECONDS / 2, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private Reply reply(HttpExchange exchange, byte[] body) {
        if (body.length > REQUEST_BYTES) {
            return refuse(
                    413,
                    "a request may have at most " + (REQUEST_BYTES >> 20)
                            + " MiB. If its list of expected files is that"
                            + " long, give their count instead, with --expect-files.");
        }
        try {
            return dispatch(exchange, textOf(body))
                    .map(answer -> answer instanceof Route.Answer(int status, Object given)
                            ? new Reply(status, given)
                            : new Reply(200, answer))
                    .orElseGet(() -> refuse(
                            404, "there is no " + exchange.getRequestURI().getPath()));
        } catch (TimeoutException | InterruptedException e) {
            return new Reply(202, Map.of("pending", true));
        } catch (NotLeaderException e) {
            if (e.leader() != null) {
                String scheme = server instanceof HttpsServer ? "https://" : "http://";
                exchange.getResponseHeaders().set("Location", scheme + e.leader() + exchange.getRequestURI());
            }
            return new Reply(e.leader() == null ? 503 : 307, new Refusal(String.valueOf(e.getMessage()), e.leader()));
        } catch (RunStandsException e) {
            return refuse(409, String.valueOf(e.getMessage()));
        } catch (ReckonException e) {
            return refuse(e.kind() == ReckonException.Kind.USAGE ? 400 : 422, e.getMessage());
        } catch (RuntimeException e) {
            LOG.error("{} failed", exchange.getRequestURI(), e);
            return refuse(500, "internal error: " + e);
        }
    }

    private Optional<?> dispatch(HttpExchange exchange, String body) throws TimeoutException, InterruptedException {
        for (Route route : routes) {
            Matcher path = route.path().matcher(exchange.getRequestURI().getRawPath());
            if (route.method().equals(exchange.getRequestMethod()) && path.matches()) {
                List<String> arguments = IntStream.rangeClosed(1, path.groupCount())
                        .mapToObj(group -> decode(path.group(group)))
                        .toList();
                Request request = new Request(arguments, query(exchange), body);
                if (route.joins()) {
                    return waiters.await(() -> posts.handle(route, request));
                }
                return route.method().equals("GET") && request.query().containsKey("wait")
                        ? waiters.await(() -> route.handler().apply(request))
                        : route.handler().apply(request);
            }
        }
        return Optional.empty();
    }

    /** A browser sends the token as a password by itself, on behalf of any site. So that form can only read. */
    private boolean hasToken(HttpExchange exchange) {
        String header = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
        String given = "";
        if (header.startsWith("Bearer ")) {
            given = header.substring("Bearer ".length());
        } else if (header.matches("Basic ([A-Za-z0-9+/]{4})*+([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?")
                && exchange.getRequestMethod().equals("GET")) {
            String login = new String(Base64.getDecoder().decode(header.substring("Basic ".length())), UTF_8);
            given = login.substring(login.indexOf(':') + 1);
        }
        return !token.isEmpty() && MessageDigest.isEqual(given.getBytes(UTF_8), token.getBytes(UTF_8));
    }

    private static Map<String, String> query(HttpExchange exchange) {
        Map<String, String> query = new TreeMap<>();
        for (String pair : Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "")
                .split("&")) {
            String[] sides = pair.split("=", 2);
            query.put(decode(sides[0]), sides.length == 2 ? decode(sides[1]) : "");
        }
        return query;
    }

    private static String decode(String text) {
        return textOf(URLDecoder.decode(text.replace("+", "%2B"), ISO_8859_1).getBytes(ISO_8859_1));
    }

    private static String textOf(byte[] bytes) {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException e) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the request is not UTF-8 text", e);
        }
    }

    private static Reply refuse(int status, String error) {
        return new Reply(status, new Refusal(error, null));
    }
}
