package reckon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.CharsetEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.plan.ReckonException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/**
 * A request whose caller may use its route.
 *
 * @param arguments what the route's groups matched in the path, decoded
 */
public record Request(List<String> arguments, Map<String, String> query, String body, Caller caller) {
    static final int SMALL_BYTES = 256 << 10;
    static final int MOST_LARGE = 8;
    private static final Duration LONGEST_WAIT = Duration.ofHours(1);

    public String argument() {
        return arguments.getFirst();
    }

    public <T> T bodyAs(Class<T> type) {
        try {
            requireWholeCharacters();
            return Optional.ofNullable(ApiJson.MAPPER.readValue(body, type))
                    .orElseThrow(() ->
                            new ReckonException(ReckonException.Kind.USAGE, "the request's JSON must be an object"));
        } catch (JacksonException e) {
            throw refusalOf(e);
        }
    }

    /** For a request that is made of the fields of another. */
    public static <T> T convert(JsonNode fields, Class<T> type) {
        try {
            return ApiJson.MAPPER.convertValue(fields, type);
        } catch (JacksonException e) {
            throw refusalOf(e);
        }
    }

    private static ReckonException refusalOf(JacksonException e) {
        return e.getCause() instanceof ReckonException refusal
                ? refusal
                : new ReckonException(
                        ReckonException.Kind.USAGE, "the request's JSON is wrong: " + JsonMistakes.describe(e), e);
    }

    /** JSON can spell half of a surrogate pair, as Python does for a byte that it could not decode. */
    private void requireWholeCharacters() {
        CharsetEncoder encoder = UTF_8.newEncoder();
        try (JsonParser tokens = ApiJson.MAPPER.createParser(body)) {
            while (tokens.nextToken() != null) {
                if (!encoder.canEncode(tokens.getString())) {
                    throw new ReckonException(
                            ReckonException.Kind.USAGE,
                            "the request's JSON has half of a surrogate pair, which is no character, in `"
                                    + tokens.streamReadContext().pathAsPointer() + "`");
                }
            }
        }
    }

    /** For a POST, where {@code ?dry_run=true} would otherwise publish. */
    void requireNoOptionInQuery() {
        for (String name : query.keySet()) {
            if (!List.of("", "wait", "ticket", "compared_with").contains(name)) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        "a POST's address takes only `wait` and `ticket`, and not `" + name
                                + "`. Options go into its JSON.");
            }
        }
    }

    /** Whether it takes so much memory, parsed and planned, that only a few such can be under way. */
    boolean isLarge() {
        return body.length() > SMALL_BYTES;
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
