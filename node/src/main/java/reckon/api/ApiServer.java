package reckon.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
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
import java.util.regex.MatchResult;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.commit.RecoveryNeeded;
import reckon.net.Address;
import reckon.net.Credentials;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.TokenRole;

/** Serves routes to those whose token allows them, and turns failures into status codes. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final int REQUEST_BYTES = 16 << 20;
    private static final int MOST_CONNECTIONS = 1024;
    private static final int READING_SECONDS = 60;
    private static final Duration ELECTION_POLL = Duration.ofMillis(50);
    private static final Caller STRANGER = new Caller("", TokenRole.READER, Project.NONE);

    private record Reply(int status, Object body) {}

    /** A request whose caller may use its route. */
    private record Call(HttpExchange exchange, Route route, Caller caller) {}

    private record Refusal(String error, @Nullable String leader) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final PendingPosts posts = new PendingPosts(threads);
    private final Waiters waiters = new Waiters(threads, MOST_CONNECTIONS * 3 / 4);
    private final Semaphore largeBodies = new Semaphore(Request.MOST_LARGE, true);
    private final List<Route> routes;
    private final Relay relay;
    private final Doorkeeper doorkeeper;
    private final HttpServer server;

    public ApiServer(Address address, Credentials credentials, List<Route> routes) throws IOException {
        this(address, credentials, routes, Membership.ALONE);
    }

    public ApiServer(Address address, Credentials credentials, List<Route> routes, Membership membership)
            throws IOException {
        this.routes =
                Stream.concat(routes.stream(), Stream.of(Doorkeeper.route())).toList();
        relay = new Relay(credentials, membership);
        doorkeeper = new Doorkeeper(credentials.token(), membership, relay);
        server = listening(address, credentials);
        server.setExecutor(threads);
        server.createContext("/", this::serve);
        server.start();
    }

    /** Clients can connect to it, and wait until it is started. */
    static HttpServer listening(Address address, Credentials credentials) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(READING_SECONDS));
        System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MOST_CONNECTIONS));
        HttpServer server;
        if (Https.isNeeded(address)) {
            HttpsServer secure = HttpsServer.create();
            secure.setHttpsConfigurator(new HttpsConfigurator(Https.server(credentials)));
            server = secure;
        } else {
            server = HttpServer.create();
        }
        try {
            // The usual backlog is 50, and all tenants may connect in the same moment.
            server.bind(address.forListening(), MOST_CONNECTIONS);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        return server;
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
        relay.close();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = reply(exchange);
            // A client that is still sending would take a refusal for a broken connection.
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            Route.Page page = reply.body() instanceof Route.Page given ? given : Route.Page.json(reply.body());
            exchange.getResponseHeaders().set("Content-Type", page.contentType());
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            switch (reply.status()) {
                case 401 ->
                    exchange.getResponseHeaders()
                            .set("WWW-Authenticate", "Basic realm=\"Reckon: the password is the token\"");
                case 503 -> exchange.getResponseHeaders().set("Retry-After", "1");
                default -> {}
            }
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(reply.status(), -1);
                return;
            }
            exchange.sendResponseHeaders(reply.status(), page.content().length);
            exchange.getResponseBody().write(page.content());
        }
    }

    private Reply reply(HttpExchange exchange) throws IOException {
        try {
            return admit(exchange);
        } catch (TimeoutException | InterruptedException e) {
            return new Reply(202, Map.of("pending", true));
        } catch (NotLeaderException e) {
            if (e.leader() == null || Hop.of(exchange) == Hop.PLAIN) {
                return refuse(503, String.valueOf(e.getMessage()));
            }
            String scheme = server instanceof HttpsServer ? "https://" : "http://";
            exchange.getResponseHeaders().set("Location", scheme + e.leader() + exchange.getRequestURI());
            return new Reply(307, new Refusal(String.valueOf(e.getMessage()), e.leader()));
        } catch (CompareAgainException e) {
            return refuse(CompareAgainException.STATUS, String.valueOf(e.getMessage()));
        } catch (QueueFullException e) {
            return new Reply(503, Map.of("error", String.valueOf(e.getMessage()), "queue_full", true));
        } catch (ForbiddenException e) {
            return refuse(403, String.valueOf(e.getMessage()));
        } catch (RunStandsException e) {
            return refuse(409, e);
        } catch (ReckonException e) {
            return failed(exchange, e);
        } catch (RuntimeException e) {
            LOG.error("{} failed", exchange.getRequestURI(), e);
            return refuse(500, "internal error: " + e);
        }
    }

    private Reply admit(HttpExchange exchange) throws IOException, TimeoutException, InterruptedException {
        String path = exchange.getRequestURI().getRawPath();
        Optional<Route> found = routes.stream()
                .filter(route -> route.takes(exchange.getRequestMethod())
                        && route.path().matcher(path).matches())
                .findFirst();
        if (found.isPresent() && found.get().role() == null) {
            return answer(new Call(exchange, found.get(), STRANGER), new byte[0]);
        }
        Duration patience = found.map(route -> patienceOf(route, exchange)).orElse(Duration.ZERO);
        Optional<Caller> caller = patiently(patience, () -> doorkeeper.callerOf(exchange));
        if (caller.isEmpty() || found.isEmpty()) {
            return caller.isEmpty() ? unknownToken(exchange) : notFound(exchange);
        }
        caller.get().require(Objects.requireNonNull(found.get().role()), exchange.getRequestMethod() + " " + path);
        if (caller.get().isConfined() && found.get().reach() == Route.Reach.NOTHING) {
            throw caller.get().refusal(exchange.getRequestMethod() + " " + path + " concerns the whole cluster");
        }
        long began = System.nanoTime();
        Reply reply = read(new Call(exchange, found.get(), caller.get()));
        // A read can wait for an hour, and must not tell what has happened since its token was revoked.
        boolean hasWaited =
                found.get().method().equals("GET") && System.nanoTime() - began > TimeUnit.SECONDS.toNanos(1);
        return hasWaited
                        && patiently(patience, () -> doorkeeper.callerOf(exchange))
                                .isEmpty()
                ? unknownToken(exchange)
                : reply;
    }

    private Reply read(Call call) throws IOException, TimeoutException, InterruptedException {
        InputStream body = call.exchange().getRequestBody();
        byte[] start = body.readNBytes(Request.SMALL_BYTES + 1);
        if (start.length <= Request.SMALL_BYTES) {
            return answer(call, start);
        }
        if (!awaitTurnForALargeBody()) {
            return refuse(503, "too many large requests are under way; ask again");
        }
        try {
            byte[] rest = body.readNBytes(REQUEST_BYTES + 1 - start.length);
            return answer(
                    call,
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

    private Reply answer(Call call, byte[] body) throws TimeoutException, InterruptedException {
        if (body.length > REQUEST_BYTES) {
            return refuse(
                    413,
                    "a request may have at most " + (REQUEST_BYTES >> 20)
                            + " MiB. If its list of expected files is that"
                            + " long, give their count instead, with --expect-files.");
        }
        return patiently(patienceOf(call.route(), call.exchange()), () -> handleOrRelay(call, body))
                .map(answer -> answer instanceof Route.Answer(int status, Object given)
                        ? new Reply(status, given)
                        : new Reply(200, answer))
                .orElseGet(() -> notFound(call.exchange()));
    }

    /** Every request is safe to repeat, so it does not matter how far this coordinator got while it still led. */
    private Optional<?> handleOrRelay(Call call, byte[] body) throws TimeoutException, InterruptedException {
        HttpExchange exchange = call.exchange();
        try {
            return handle(call, textOf(body));
        } catch (NotLeaderException e) {
            String leader = e.leader();
            if (leader == null || Hop.of(exchange) != Hop.PLAIN) {
                throw e;
            }
            URI uri = exchange.getRequestURI();
            String target = uri.getRawPath() + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
            String authorization = "Bearer " + Doorkeeper.tokenOf(exchange);
            return Optional.of(
                    waiters.await(() -> relay.ask(leader, call.route().method(), target, authorization, body))
                            .orElseThrow(() -> e));
        }
    }

    private Optional<?> handle(Call call, String body) throws TimeoutException, InterruptedException {
        Route route = call.route();
        MatchResult path = route.path()
                .matcher(call.exchange().getRequestURI().getRawPath())
                .results()
                .findFirst()
                .orElseThrow();
        List<String> arguments = IntStream.rangeClosed(1, path.groupCount())
                .mapToObj(group -> decode(path.group(group)))
                .toList();
        Request request = new Request(arguments, query(call.exchange()), body, call.caller());
        if (route.reach() == Route.Reach.OWN_NAMES) {
            call.caller().requireOwn(request.argument());
        }
        if (route.method().equals("POST")) {
            request.requireNoOptionInQuery();
        }
        if (route.joins()) {
            return waiters.await(() -> posts.handle(route, request));
        }
        return route.method().equals("GET") && request.query().containsKey("wait")
                ? waiters.await(() -> route.handler().apply(request))
                : route.handler().apply(request);
    }

    private static Duration patienceOf(Route route, HttpExchange exchange) {
        return Hop.of(exchange) == Hop.PLAIN ? route.patience() : Duration.ZERO;
    }

    private interface Try<T> {
        T get() throws TimeoutException, InterruptedException;
    }

    private static <T> T patiently(Duration patience, Try<T> work) throws TimeoutException, InterruptedException {
        long giveUp = System.nanoTime() + patience.toNanos();
        while (true) {
            try {
                return work.get();
            } catch (NotLeaderException e) {
                if (System.nanoTime() - giveUp >= 0) {
                    throw e;
                }
                Thread.sleep(ELECTION_POLL);
            }
        }
    }

    private static Reply unknownToken(HttpExchange exchange) {
        return refuse(
                401,
                Tokens.isWellFormed(Doorkeeper.tokenOf(exchange))
                        ? "the token is unknown here, or has been revoked"
                        : "the cluster's token is missing or wrong");
    }

    private static Reply notFound(HttpExchange exchange) {
        return refuse(404, "there is no " + exchange.getRequestURI().getPath());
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

    private static Reply failed(HttpExchange exchange, ReckonException failure) {
        if (failure.kind() == ReckonException.Kind.USAGE) {
            return refuse(400, failure);
        }
        boolean mayPass = ReckonException.isOutage(failure)
                || (exchange.getRequestMethod().equals("GET") && failure.kind().isTransient());
        return mayPass
                ? new Reply(503, Map.of("error", failure.getMessage(), "store_unavailable", true))
                : refuse(422, failure);
    }

    private static Reply refuse(int status, RuntimeException failure) {
        String error = String.valueOf(failure.getMessage());
        return RecoveryNeeded.caused(failure)
                ? new Reply(503, Map.of("error", error, "needs_recovery", true))
                : refuse(status, error);
    }

    private static Reply refuse(int status, String error) {
        return new Reply(status, new Refusal(error, null));
    }
}
