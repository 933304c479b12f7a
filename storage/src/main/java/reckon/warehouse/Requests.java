package reckon.warehouse;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Asks a store, or a file system on the network, several things at once. */
final class Requests {
    private static final int AT_ONCE = 16;

    private Requests() {}

    /** The answers are in the order of the items. */
    static <T, R> List<R> forEach(List<T> items, Function<T, R> request) {
        return inOrder(items, request).toList();
    }

    /** Likewise, and it holds only a few answers at a time. */
    static <T, R> Stream<R> inOrder(List<T> items, Function<T, R> request) {
        return items.stream().gather(Gatherers.mapConcurrent(AT_ONCE, request));
    }
}
