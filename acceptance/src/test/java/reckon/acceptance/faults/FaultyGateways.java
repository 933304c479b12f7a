package reckon.acceptance.faults;

import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;

/** Gateways to one store. They run beside the clients, so no cut parts a node from them. Safe for any thread. */
final class FaultyGateways implements AutoCloseable {
    private static final int COUNT = 3;
    /** Beyond the time-out of a request, so that some arrive after their sender has given up. */
    private static final int LONGEST_HOLD_MILLIS = 15_000;

    private static final int LONGEST_DELAY_MILLIS = 1_200;
    private static final List<Fault> SPOILERS = List.of(
            Fault.HOLD,
            Fault.HOLD,
            Fault.HOLD,
            Fault.THROTTLE,
            Fault.LOSE_ANSWER,
            Fault.CUT_ANSWER,
            Fault.FLIP_REQUEST);

    private final List<FaultyProxy> proxies;
    private volatile Function<String, Fault> faultOfLine = _ -> Fault.NONE;
    private volatile boolean closed;

    FaultyGateways(String host, URI store) {
        proxies = Stream.generate(
                        () -> Uncheck.get(() -> new FaultyProxy(host, store, (_, line) -> faultOfLine.apply(line))))
                .limit(COUNT)
                .toList();
    }

    String endpoints() {
        return proxies.stream().map(proxy -> proxy.endpoint().toString()).collect(Collectors.joining(","));
    }

    /** One request in 25 is slow, and another is spoilt. All gateways take part, since nodes avoid a single bad one. */
    void spoilAtRandom(Random random) {
        faultOfLine = _ -> {
            int lot = random.nextInt(25);
            if (lot == 0) {
                Wait.millis(random.nextInt(LONGEST_DELAY_MILLIS));
            }
            return lot == 1 ? SPOILERS.get(random.nextInt(SPOILERS.size())) : Fault.NONE;
        };
        proxies.forEach(proxy -> Thread.ofVirtual().start(() -> {
            while (!closed) {
                Wait.millis(random.nextInt(LONGEST_HOLD_MILLIS));
                proxy.release();
            }
        }));
    }

    /** Until {@link #calm}. The requests are chosen by their first line. */
    void hold(Predicate<String> chosen) {
        faultOfLine = line -> chosen.test(line) ? Fault.HOLD : Fault.NONE;
    }

    int spoiltRequests() {
        return proxies.stream().mapToInt(proxy -> proxy.faults.get()).sum();
    }

    /** Spoils no more, and passes on what is held. */
    void calm() {
        faultOfLine = _ -> Fault.NONE;
        proxies.forEach(FaultyProxy::release);
    }

    @Override
    public void close() {
        closed = true;
        proxies.forEach(proxy -> Uncheck.run(proxy::close));
    }
}
