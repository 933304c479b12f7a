package reckon.api;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reckon.plan.TokenRole;

/**
 * One path of the API. A handler runs on a thread of its own and may block. It returns a {@link Page}, a record to send
 * as JSON, or nothing for 404.
 *
 * @param joins whether the work may outlast the request, as in {@link PendingPosts}
 * @param role the least that a caller needs, which is a reader's for a GET and else an operator's; null if anyone may ask
 * @param patience for how long a request waits for a leader, if its clients do not ask again
 * @param announce is called before a client is told that the work goes on
 */
public record Route(
        String method,
        Pattern path,
        boolean joins,
        @Nullable TokenRole role,
        Reach reach,
        Duration patience,
        Function<Request, Optional<?>> handler,
        Consumer<Request> announce) {
    private Route(String method, String path, boolean joins, Function<Request, Optional<?>> handler) {
        this(
                method,
                pattern(path),
                joins,
                method.equals("GET") ? TokenRole.READER : TokenRole.OPERATOR,
                Reach.NOTHING,
                Duration.ZERO,
                handler,
                _ -> {});
    }

    /** What a route lets the token of a project do. */
    public enum Reach {
        NOTHING,
        /** Its first argument is a key or a name, which must be the project's. */
        OWN_NAMES,
        /** Its handler keeps to {@link Caller#project}, or tells of no project. */
        OWN_PART
    }

    /** A response that is already encoded. */
    public record Page(String contentType, byte[] content) {
        public static final String BYTES = "application/octet-stream";

        public static Page json(Object value) {
            return new Page("application/json", ApiJson.MAPPER.writeValueAsBytes(value));
        }
    }

    /** A response with a status of the handler's choice. */
    public record Answer(int status, Object body) {}

    /** Each {@code *} in the path stands for one segment. */
    public static Route get(String path, Function<Request, Optional<?>> handler) {
        return new Route("GET", path, false, handler);
    }

    /** For a read that can take long. Its client may poll, as for a POST. */
    public static Route slowGet(String path, Function<Request, Optional<?>> handler) {
        return new Route("GET", path, true, handler);
    }

    public static Route post(String path, Function<Request, Optional<?>> handler) {
        return new Route("POST", path, true, handler);
    }

    /** For a quick request that must be served even when the pending ones are at their limit. */
    public static Route postAnew(String path, Function<Request, Optional<?>> handler) {
        return new Route("POST", path, false, handler);
    }

    /** Load balancers ask with HEAD, and have no token. */
    boolean takes(String asked) {
        return method.equals(role == null && asked.equals("HEAD") ? "GET" : asked);
    }

    /** Whether it only reports on runs, or on what they have published. */
    public boolean readsRuns() {
        return (method.equals("GET") && path.pattern().startsWith("/v1/runs"))
                || path.pattern().equals("/v1/explain");
    }

    /**
     * Whether its answer may confirm a change to the ledger. A list does so to one whose command had an unknown outcome. A repair of
     * the coordinators has guards of its own.
     */
    public boolean confirmsChanges() {
        return method.equals("POST")
                ? !readsRuns() && !path.pattern().startsWith("/v1/coordinators/")
                : path.pattern().matches("/v1/(tokens|projects|indexes)");
    }

    public Route with(Function<Request, Optional<?>> other) {
        return new Route(method, path, joins, role, reach, patience, other, announce);
    }

    public Route announcedBy(Consumer<Request> other) {
        return new Route(method, path, joins, role, reach, patience, handler, other);
    }

    /** @param least null for a route that needs no token */
    public Route openTo(@Nullable TokenRole least) {
        return new Route(method, path, joins, least, reach, patience, handler, announce);
    }

    public Route inProjects(Reach other) {
        return new Route(method, path, joins, role, other, patience, handler, announce);
    }

    public Route waitingForALeader(Duration longest) {
        return new Route(method, path, joins, role, reach, longest, handler, announce);
    }

    private static Pattern pattern(String path) {
        return Pattern.compile(path.replace(".", "\\.").replace("*", "([^/]+)"));
    }
}
