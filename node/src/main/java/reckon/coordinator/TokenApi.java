package reckon.coordinator;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.api.Caller;
import reckon.api.Membership;
import reckon.api.Request;
import reckon.api.Route;
import reckon.api.Tokens;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.RecordedAnswers;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Token;
import reckon.net.Sha256;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.TokenRole;

/**
 * The routes of named tokens, and the ledger's word on who holds one.
 *
 * @param leadership throws unless this coordinator leads
 */
record TokenApi(Majority majority, String clusterToken, Supplier<Leadership> leadership) implements Membership {
    /** @param sha256 of a secret that the client has drawn, which makes the request safe to repeat */
    private record Creation(
            @Nullable String role,
            @Nullable String sha256,
            @Nullable String project) {}

    /** @param token its secret, in the one answer that has it */
    private record Shown(
            String name,
            String role,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String project,
            String created,
            boolean revoked,
            @Nullable String token) {
        static Shown of(Token token, @Nullable String secret) {
            String created = Instant.ofEpochMilli(token.createdAtMillis()).toString();
            return new Shown(token.name(), token.role().text(), token.project(), created, token.revoked(), secret);
        }
    }

    private record Listing(List<Shown> tokens) {}

    List<Route> routes() {
        return List.of(
                Route.get("/v1/tokens", _ -> Optional.of(list())).openTo(TokenRole.OPERATOR),
                Route.post("/v1/tokens/*", this::create),
                new RecordedAnswers(majority)
                        .once(Route.postAnew("/v1/tokens/*/revoke", request -> revoke(request.argument()))));
    }

    /** A deposed leader may lack a token as well as its revocation. Strangers share their entries, or could fill the log. */
    @Override
    public Optional<Caller> holderOf(String sha256) {
        Function<LedgerView, Optional<Caller>> find = view -> view.tokens().stream()
                .filter(token -> token.sha256().equals(sha256) && !token.revoked())
                .map(token -> new Caller(token.name(), token.role(), token.project()))
                .findFirst();
        leadership.get().publisher().requireUpToDate();
        return majority.read(find).isPresent() ? majority.readFresh(find) : majority.readFreshInCompany(find);
    }

    @Override
    public @Nullable String otherLeader() {
        return majority.otherLeader();
    }

    private Listing list() {
        return new Listing(Lists.map(majority.readFresh(LedgerView::tokens), token -> Shown.of(token, null)));
    }

    private Optional<Shown> create(Request request) {
        String name = request.argument();
        Creation creation = request.bodyAs(Creation.class);
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}") || name.equalsIgnoreCase(Caller.CLUSTER.name())) {
            throw mistake(
                    "A token's name has 1 to 64 letters, digits and ._@-, begins with a letter or digit, and is not '%s'"
                            .formatted(Caller.CLUSTER.name()));
        }
        TokenRole role = TokenRole.parse(
                Optional.ofNullable(creation.role()).orElseThrow(() -> mistake("the request needs `role`")));
        // An empty variable in a script must not give a token for the whole cluster.
        Optional.ofNullable(creation.project()).ifPresent(Project::checkName);
        String given = creation.sha256();
        if (given != null && !given.matches("[0-9a-f]{64}")) {
            throw mistake("`sha256` must be 64 hexadecimal digits in lower case");
        }
        leadership.get().publisher().requireUpToDate();
        String secret = given == null ? secretFor(request) : "";
        majority.require(new Command.Grant(new Token(
                name,
                role,
                given == null ? Sha256.of(secret) : given,
                System.currentTimeMillis(),
                false,
                Objects.requireNonNullElse(creation.project(), Project.NONE))));
        return named(name).map(token -> Shown.of(token, given == null ? secret : null));
    }

    /** The same for each repeat. The ledger holds only a random part of it, and the cluster's token is the other. */
    private String secretFor(Request request) {
        List<String> salt = new RecordedAnswers(majority)
                .chosenOnce("token", request, () -> List.of(UUID.randomUUID().toString()));
        return Tokens.derive(salt.getFirst(), clusterToken);
    }

    private Optional<Shown> revoke(String name) {
        if (name.equals(Caller.CLUSTER.name())) {
            throw mistake(
                    "The cluster's own token cannot be revoked. Write another into `token` in the credentials of coordinators and clients, and restart the coordinators.");
        }
        majority.require(new Command.Revoke(name));
        named(name).ifPresent(leadership.get().publisher()::requireRecordOf);
        return named(name).map(token -> Shown.of(token, null));
    }

    private Optional<Token> named(String name) {
        return majority.read(LedgerView::tokens).stream()
                .filter(token -> token.name().equals(name))
                .findFirst();
    }

    private static ReckonException mistake(String message) {
        return new ReckonException(ReckonException.Kind.USAGE, message);
    }
}
