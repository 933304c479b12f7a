package reckon.coordinator.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import reckon.api.ApiJson;
import reckon.api.Request;
import reckon.api.Route;
import reckon.commit.RecoveryNeeded;
import reckon.ledger.Command;
import reckon.net.Sha256;
import reckon.plan.Project;
import reckon.plan.ReckonException;

/** Makes a request safe to repeat with its ticket at any leader, whatever has happened since. Its methods block. */
public record RecordedAnswers(Majority majority) {
    /** An answer is recorded as JSON, which neither is empty nor begins with this. A refusal's kind and message follow it. */
    private static final String REFUSED = "!";

    private static final String NOT_FOUND = "";

    /** A POST that has had a final answer, be that a refusal, gets the same again, and changes nothing more. */
    public Route once(Route route) {
        return !route.method().equals("POST")
                ? route
                : route.with(request -> replay(first(route.path().pattern(), request, () -> answerOf(route, request))));
    }

    private static String answerOf(Route route, Request request) {
        try {
            return route.handler()
                    .apply(request)
                    .map(ApiJson.MAPPER::writeValueAsString)
                    .orElse(NOT_FOUND);
        } catch (ReckonException e) {
            if (e.kind().isTransient() || ReckonException.isOutage(e) || RecoveryNeeded.caused(e)) {
                throw e;
            }
            return REFUSED + e.kind() + " " + e.getMessage();
        }
    }

    private static Optional<Route.Page> replay(String answer) {
        if (answer.startsWith(REFUSED)) {
            String[] parts = answer.substring(REFUSED.length()).split(" ", 2);
            throw new ReckonException(ReckonException.Kind.valueOf(parts[0]), parts[1]);
        }
        return Optional.of(answer)
                .filter(json -> !json.equals(NOT_FOUND))
                .map(json -> new Route.Page("application/json", json.getBytes(UTF_8)));
    }

    /** Records what a request is about to act on, so that the repeat of one that was cut short takes no more. */
    public List<String> chosenOnce(String purpose, Request request, Supplier<List<String>> choice) {
        String json = first(purpose, request, () -> ApiJson.MAPPER.writeValueAsString(choice.get()));
        return List.of(ApiJson.MAPPER.readValue(json, String[].class));
    }

    /** Whether an earlier try of this request got as far as {@link #chosenOnce}. */
    public boolean hasChosen(String purpose, Request request) {
        return ticketOf(purpose, request)
                .flatMap(ticket -> majority.readFresh(view -> view.remembered(ticket)))
                .isPresent();
    }

    private String first(String purpose, Request request, Supplier<String> work) {
        String ticket = ticketOf(purpose, request).orElse(null);
        if (ticket == null) {
            return work.get();
        }
        return majority.readFresh(view -> view.remembered(ticket)).orElseGet(() -> {
            majority.apply(new Command.Remember(ticket, work.get()));
            return majority.read(view -> view.remembered(ticket)).orElseThrow(majority::notLeader);
        });
    }

    /** Equal for the repeats of one request. Empty if its client gave no ticket. */
    public static Optional<String> ticketOf(String purpose, Request request) {
        return Optional.ofNullable(request.query().get("ticket"))
                .map(ticket -> Sha256.of(ApiJson.MAPPER.writeValueAsString(
                        List.of(purpose, request.caller().name(), ticket, request.arguments(), request.body()))))
                .map(digest -> Project.fullName(request.caller().project(), digest));
    }
}
