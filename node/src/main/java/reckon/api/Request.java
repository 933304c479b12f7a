package reckon.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import reckon.plan.ReckonException;
import tools.jackson.core.JacksonException;

/**
 * A request that carried the token.
 *
 * @param arguments what the route's groups matched in the path, decoded
 */
public record Request(List<String> arguments, Map<String, String> query, String body) {
    private static final Duration LONGEST_WAIT = Duration.ofHours(1);

    public String argument() {
        return arguments.getFirst();
    }

    public <T> T bodyAs(Class<T> type) {
        try {
            return ApiJson.MAPPER.readValue(body, type);
        } catch (JacksonException e) {
            throw e.getCause() instanceof ReckonException refusal
                    ? refusal
                    : new ReckonException(
                            ReckonException.Kind.USAGE, "the request's JSON is wrong: " + e.getOriginalMessage(), e);
        }
    }

    /** The seconds given as {@code ?wait=}. */
    public Duration waitOr(Duration otherwise) {
        String seconds = query.get("wait");
        if (seconds == null) {
            return otherwise;
        }
        if (!seconds.matches("[0-9]{1,9}(\\.[0-9]+)?")) {
            throw new ReckonException(ReckonException.Kind.USAGE, "wait must be a number of seconds");
        }
        return Duration.ofMillis(Math.min((long) (Double.parseDouble(seconds) * 1000), LONGEST_WAIT.toMillis()));
    }
}
