package reckon.peers;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/**
 * What a host stands for. Debian maps a machine's own name to 127.0.1.1, while all other machines know that name by a
 * real address. So only how a host is written says whether loopback is meant.
 */
public final class Hosts {
    private static final Pattern LOOPBACK =
            Pattern.compile("localhost|127(\\.[0-9]+){3}|\\[?(:|(0:){6}0):1]?", Pattern.CASE_INSENSITIVE);

    private Hosts() {}

    public static boolean isLoopback(String host) {
        return LOOPBACK.matcher(host).matches();
    }

    /** Where a node of this host listens: there, or on all of its addresses if only it takes the name for loopback. */
    public static String listeningAs(String host) {
        InetAddress resolved = new InetSocketAddress(host, 0).getAddress();
        return resolved != null && resolved.isLoopbackAddress() && !isLoopback(host) ? "0.0.0.0" : host;
    }
}
