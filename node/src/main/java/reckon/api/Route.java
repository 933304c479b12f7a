package reckon.api;

import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * One path of the API. A handler runs on a thread of its own and may block. It returns a {@link Page}, a record to send
 * as JSON, or nothing for 404.
 *
 * @param joins whether the work may outlast the request, as in {@link PendingPosts}
 */
public record Route(String method, Pattern path, boolean joins, Function<Request, Optional<?>> handler) {
    /** A response that is already encoded. */
    public record Page(String contentType, byte[] content) {
        public static Page json(Object value) {
            return new Page("application/json", ApiJson.MAPPER.writeValueAsBytes(value));
        }
    }

    /** A response with a status of the handler's choice. */
    public record Answer(int status, Object body) {}

    /** Each {@code *} in the path stands for one segment. */
    public static Route get(String path, Function<Request, Optional<?>> handler) {
        return new Route("GET", pattern(path), false, handler);
    }

    /** For a read that can take long. Its client may poll, as for a POST. */
    public static Route slowGet(String path, Function<Request, Optional<?>> handler) {
        return new Route("GET", pattern(path), true, handler);
    }

    public static Route post(String path, Function<Request, Optional<?>> handler) {
        return new Route("POST", pattern(path), true, handler);
    }

    /** For a quick request that must be served even when the pending ones are at their limit. */
    public static Route postAnew(String path, Function<Request, Optional<?>> handler) {
        return new Route("POST", pattern(path), false, handler);
    }

    /** Whether it only reports on runs, or on what they have published. */
    public boolean readsRuns() {
        return (method.equals("GET") && path.pattern().startsWith("/v1/runs"))
                || path.pattern().equals("/v1/explain");
    }

    public Route with(Function<Request, Optional<?>> other) {
        return new Route(method, path, joins, other);
    }

    private static Pattern pattern(String path) {
        return Pattern.compile(path.replace(".", "\\.").replace("*", "([^/]+)"));
    }
}
