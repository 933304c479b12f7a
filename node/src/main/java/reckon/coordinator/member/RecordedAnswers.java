package reckon.coordinator.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import reckon.api.ApiJson;
import reckon.api.Request;
import reckon.api.Route;
import reckon.ledger.Command;
import reckon.net.Sha256;
import reckon.plan.Project;

/** Makes a request safe to repeat with its ticket at any leader, whatever has happened since. Its methods block. */
public record RecordedAnswers(Majority majority) {
    /** A POST that has succeeded gets the same answer again, and changes nothing more. */
    public Route once(Route route) {
        return !route.method().equals("POST")
                ? route
                : route.with(request -> first(
                                route.path().pattern(),
                                request,
                                () -> route.handler().apply(request).map(ApiJson.MAPPER::writeValueAsString))
                        .map(json -> new Route.Page("application/json", json.getBytes(UTF_8))));
    }

    /** Records what a request is about to act on, so that the repeat of one that was cut short takes no more. */
    public List<String> chosenOnce(String purpose, Request request, Supplier<List<String>> choice) {
        String json = first(purpose, request, () -> Optional.of(ApiJson.MAPPER.writeValueAsString(choice.get())))
                .orElseThrow();
        return List.of(ApiJson.MAPPER.readValue(json, String[].class));
    }

    /** Whether an earlier try of this request got as far as {@link #chosenOnce}. */
    public boolean hasChosen(String purpose, Request request) {
        return ticketOf(purpose, request)
                .flatMap(ticket -> majority.readFresh(view -> view.remembered(ticket)))
                .isPresent();
    }

    private Optional<String> first(String purpose, Request request, Supplier<Optional<String>> work) {
        String ticket = ticketOf(purpose, request).orElse(null);
        if (ticket == null) {
            return work.get();
        }
        return majority.readFresh(view -> view.remembered(ticket))
                .or(() -> work.get().flatMap(text -> {
                    majority.apply(new Command.Remember(ticket, text));
                    return majority.read(view -> view.remembered(ticket));
                }));
    }

    /** Equal for the repeats of one request. Empty if its client gave no ticket. */
    public static Optional<String> ticketOf(String purpose, Request request) {
        return Optional.ofNullable(request.query().get("ticket"))
                .map(ticket -> Sha256.of(ApiJson.MAPPER.writeValueAsString(
                        List.of(purpose, request.caller().name(), ticket, request.arguments(), request.body()))))
                .map(digest -> Project.fullName(request.caller().project(), digest));
    }
}
