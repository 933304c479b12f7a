package reckon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.sun.net.httpserver.HttpExchange;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import reckon.net.Sha256;
import reckon.plan.Project;
import reckon.plan.TokenRole;
import tools.jackson.databind.JsonNode;

/** Finds out who has sent a request. Only the leader knows that a named token still stands, so the others ask it. */
final class Doorkeeper {
    /** The route that describes its caller. */
    static final String OWN_TOKEN = "/v1/token";

    record Holder(
            String name,
            String role,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String project) {}

    private final String clusterToken;
    private final Membership membership;
    private final Relay relay;

    Doorkeeper(String clusterToken, Membership membership, Relay relay) {
        this.clusterToken = clusterToken;
        this.membership = membership;
        this.relay = relay;
    }

    static Route route() {
        return Route.get(
                        OWN_TOKEN,
                        request -> Optional.of(new Holder(
                                request.caller().name(),
                                request.caller().role().text(),
                                request.caller().project())))
                .inProjects(Route.Reach.OWN_PART);
    }

    /** @throws NotLeaderException if that takes a leader, and none answers */
    Optional<Caller> callerOf(HttpExchange exchange) {
        String token = tokenOf(exchange);
        if (!token.matches("[ -~]+")) {
            return Optional.empty();
        }
        if (MessageDigest.isEqual(token.getBytes(UTF_8), clusterToken.getBytes(UTF_8))) {
            return Optional.of(Caller.CLUSTER);
        }
        if (!Tokens.isWellFormed(token)) {
            return Optional.empty();
        }
        try {
            return membership.holderOf(Sha256.of(token));
        } catch (NotLeaderException e) {
            if (e.leader() == null || Hop.of(exchange) == Hop.RELAYED) {
                throw e;
            }
            Route.Answer answer = relay.ask(e.leader(), "GET", OWN_TOKEN, "Bearer " + token, new byte[0])
                    .filter(given -> given.status() == 200 || given.status() == 401)
                    .orElseThrow(() -> e);
            if (answer.status() == 401) {
                return Optional.empty();
            }
            JsonNode holder = ApiJson.MAPPER.readTree(((Route.Page) answer.body()).content());
            return Optional.of(new Caller(
                    holder.path("name").asString(),
                    TokenRole.parse(holder.path("role").asString()),
                    holder.path("project").asString(Project.NONE)));
        }
    }

    /** A browser sends the token as a password by itself, on behalf of any site. So that form can only read. */
    static String tokenOf(HttpExchange exchange) {
        String header = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
        if (header.startsWith("Bearer ")) {
            return header.substring("Bearer ".length());
        }
        if (header.matches("Basic ([A-Za-z0-9+/]{4})*+([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?")
                && exchange.getRequestMethod().equals("GET")) {
            String login = new String(Base64.getDecoder().decode(header.substring("Basic ".length())), UTF_8);
            return login.substring(login.indexOf(':') + 1);
        }
        return "";
    }
}
