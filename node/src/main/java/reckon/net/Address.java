package reckon.net;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import reckon.peers.Hosts;
import reckon.plan.ReckonException;

/** A host and a port. */
public record Address(String host, int port) {
    private static final int HIGHEST_PORT = 65_535;

    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        String port = text.substring(colon + 1);
        if (colon < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > HIGHEST_PORT) {
            throw new ReckonException(ReckonException.Kind.USAGE, "'" + text + "' is not of the form HOST:PORT");
        }
        return new Address(text.substring(0, colon), Integer.parseInt(port));
    }

    /** What a node that others reach here has to bind. */
    public InetSocketAddress forListening() {
        InetSocketAddress resolved = new InetSocketAddress(Hosts.listeningAs(host), port);
        if (resolved.isUnresolved()) {
            throw new ReckonException(ReckonException.Kind.USAGE, "the host '" + host + "' is unknown");
        }
        return resolved;
    }

    public Address plus(int ports) {
        return new Address(host, port + ports);
    }

    /** A record's own takes a client 30 ms to link. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Address address && port == address.port && host.equals(address.host);
    }

    @Override
    public int hashCode() {
        return 31 * host.hashCode() + port;
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
