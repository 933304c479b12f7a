package reckon.api;

import com.sun.net.httpserver.HttpExchange;
import java.util.Arrays;

/** Where a request comes from, which decides what a coordinator that does not lead does with it. */
public enum Hop {
    /** Any client, which may know one address and drop its token at a redirect. It is fetched the leader's answer. */
    PLAIN,
    /** Reckon's own client, which is sent to the leader. */
    REDIRECTABLE,
    /** Another coordinator. It is sent on too, so that no request goes round. */
    RELAYED;

    public static final String HEADER = "Reckon-Hop";

    static Hop of(HttpExchange exchange) {
        String given = exchange.getRequestHeaders().getFirst(HEADER);
        return Arrays.stream(values())
                .filter(hop -> hop.name().equals(given))
                .findFirst()
                .orElse(PLAIN);
    }
}
