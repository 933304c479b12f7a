package reckon.warehouse;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import reckon.plan.published.Receipt;

/**
 * What a reading of the whole warehouse holds of a run. A stored receipt lists every series of its project, and a recovery has
 * several readings of the logbook and the manifests at once. So they drop the other series, and share one copy of the rest.
 */
final class Abridged {
    private static final Map<Receipt, WeakReference<Receipt>> IN_USE = new WeakHashMap<>();

    private Abridged() {}

    static Receipt of(Receipt stored) {
        Receipt own = stored.abridged();
        synchronized (IN_USE) {
            Receipt shared = IN_USE.computeIfAbsent(own, WeakReference::new).get();
            return shared == null ? own : shared;
        }
    }
}
