package reckon.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A map in the order of insertion that is quick to copy, if mostly its latest entries change. Copies share the older ones,
 * so a change to one of those costs a pass over all.
 */
final class LayeredMap<V> {
    private static final int MOST_RECENT = 128;

    /** Never changed, only replaced. */
    private Map<String, V> older = Collections.emptyMap();

    private List<V> olderValues = List.of();
    private final LinkedHashMap<String, V> recent = new LinkedHashMap<>();

    LayeredMap<V> copy() {
        LayeredMap<V> copy = new LayeredMap<>();
        copy.older = older;
        copy.olderValues = olderValues;
        copy.recent.putAll(recent);
        return copy;
    }

    @Nullable
    V get(@Nullable String key) {
        V value = recent.get(key);
        return value != null ? value : older.get(key);
    }

    @Nullable
    V put(String key, V value) {
        if (value.equals(older.get(key))) {
            return value;
        }
        reopenFor(key);
        return recent.put(key, value);
    }

    @Nullable
    V remove(String key) {
        reopenFor(key);
        return recent.remove(key);
    }

    private void reopenFor(String key) {
        if (older.containsKey(key)) {
            Map<String, V> later = new LinkedHashMap<>(recent);
            recent.clear();
            recent.putAll(older);
            recent.putAll(later);
            older = Collections.emptyMap();
            olderValues = List.of();
        }
    }

    /** Makes the next copies quick. Like a change, it needs the map to itself. */
    LayeredMap<V> settled() {
        if (recent.size() > MOST_RECENT) {
            Map<String, V> more = new LinkedHashMap<>(older);
            while (recent.size() > MOST_RECENT / 2) {
                Map.Entry<String, V> oldest = recent.pollFirstEntry();
                more.put(oldest.getKey(), oldest.getValue());
            }
            older = more;
            olderValues = List.copyOf(more.values());
        }
        return this;
    }

    List<V> values() {
        List<V> all = new ArrayList<>(olderValues);
        all.addAll(recent.values());
        return Collections.unmodifiableList(all);
    }
}
