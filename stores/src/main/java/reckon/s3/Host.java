package reckon.s3;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * The connections to one name. A new one goes to the address that has the fewest, and an address that has failed is left for a
 * while. Safe for any thread.
 */
final class Host implements SdkHttpClient {
    private static final Duration SHUN_TIME = Duration.ofSeconds(30);

    /** S3 hangs up after about 20 s. */
    private static final Duration MOST_IDLE_TIME = Duration.ofSeconds(15);

    /** So that an address is left once the name no longer has it. */
    private static final Duration MOST_AGE = Duration.ofMinutes(5);

    private record Idle(Connection connection, long sinceNanos) {}

    private final String name;
    private final int port;
    private final boolean isSecure;
    private final Duration timeout;
    private final Connections.Resolver resolver;
    private final Supplier<SocketFactory> tls;
    /** The latest first. */
    private final Deque<Idle> idle = new ArrayDeque<>();

    private final Map<InetAddress, Integer> openCounts = new HashMap<>();
    private final Map<InetAddress, Long> failedNanos = new HashMap<>();

    Host(
            String name,
            int port,
            boolean isSecure,
            Duration timeout,
            Connections.Resolver resolver,
            Supplier<SocketFactory> tls) {
        this.tls = tls;
        this.name = name;
        this.port = port;
        this.isSecure = isSecure;
        this.timeout = timeout;
        this.resolver = resolver;
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return new Exchange(this, request);
    }

    /** The value of the header that names it. */
    String authority() {
        return port == (isSecure ? 443 : 80) ? name : name + ":" + port;
    }

    synchronized @Nullable Connection takeIdle() {
        long now = System.nanoTime();
        while (!idle.isEmpty() && now - idle.getLast().sinceNanos() > MOST_IDLE_TIME.toNanos()) {
            discard(idle.removeLast().connection());
        }
        return idle.isEmpty() ? null : idle.removeFirst().connection();
    }

    /** If an address cannot be reached, it tries those that are not known to fail. */
    Connection connect() throws IOException {
        InetAddress[] all = resolver.addressesOf(name);
        // A machine often has no route for the other version of IP.
        List<InetAddress> left = new ArrayList<>(Arrays.asList(all));
        left.removeIf(address -> address.getClass() != all[0].getClass());
        Collections.shuffle(left);
        while (true) {
            InetAddress address = choose(left);
            try {
                return Connection.open(new InetSocketAddress(address, port), isSecure ? name : null, tls, timeout);
            } catch (IOException e) {
                if (!failedToReach(address, left)) {
                    throw e;
                }
            }
        }
    }

    private synchronized InetAddress choose(List<InetAddress> left) {
        long now = System.nanoTime();
        failedNanos.values().removeIf(then -> now - then > SHUN_TIME.toNanos());
        InetAddress best = Collections.min(
                left,
                Comparator.<InetAddress, Boolean>comparing(failedNanos::containsKey)
                        .thenComparing(address -> openCounts.getOrDefault(address, 0)));
        left.remove(best);
        count(best, 1);
        return best;
    }

    /** Returns whether another is worth a try. */
    private synchronized boolean failedToReach(InetAddress address, List<InetAddress> left) {
        count(address, -1);
        if (Thread.currentThread().isInterrupted()) {
            return false;
        }
        shun(address);
        return !failedNanos.keySet().containsAll(left);
    }

    synchronized void shun(InetAddress address) {
        failedNanos.put(address, System.nanoTime());
        for (var each = idle.iterator(); each.hasNext(); ) {
            Connection connection = each.next().connection();
            if (connection.address().equals(address)) {
                each.remove();
                discard(connection);
            }
        }
    }

    /** After a whole answer, which shows that its address serves. */
    synchronized void keep(Connection connection) {
        long now = System.nanoTime();
        failedNanos.remove(connection.address());
        if (now - connection.openedNanos() > MOST_AGE.toNanos()) {
            discard(connection);
        } else {
            idle.addFirst(new Idle(connection, now));
        }
    }

    synchronized void discard(Connection connection) {
        count(connection.address(), -1);
        connection.close();
    }

    private void count(InetAddress address, int change) {
        openCounts.merge(address, change, (count, _) -> count + change == 0 ? null : count + change);
    }

    @Override
    public synchronized void close() {
        idle.forEach(one -> discard(one.connection()));
        idle.clear();
    }
}
