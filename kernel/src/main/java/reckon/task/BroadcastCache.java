package reckon.task;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import reckon.plan.Column;
import reckon.plan.Rel;

/**
 * The join tables that are the same for every task of a stage, within a limit, dropping the least recently used. Tasks
 * that start together may each build one, since to wait for another would tie a task to that one's fate.
 */
final class BroadcastCache {
    record Key(String runId, int stage, Rel rows, List<Rel.JoinKey> keys, List<Column> layout) {}

    private final long limitBytes;
    private final SequencedMap<Key, JoinTable> tables = new LinkedHashMap<>(16, 0.75f, true);

    BroadcastCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    Optional<JoinTable> get(Key key, Supplier<Optional<JoinTable>> build) {
        return find(key).or(() -> build.get().map(table -> keep(key, table)));
    }

    private synchronized Optional<JoinTable> find(Key key) {
        return Optional.ofNullable(tables.get(key));
    }

    private synchronized JoinTable keep(Key key, JoinTable table) {
        if (table.sizeInBytes() <= limitBytes) {
            tables.put(key, table);
            while (tables.values().stream().mapToLong(JoinTable::sizeInBytes).sum() > limitBytes) {
                tables.pollFirstEntry();
            }
        }
        return table;
    }

    synchronized void forget(String runId) {
        tables.keySet().removeIf(key -> key.runId().equals(runId));
    }
}
