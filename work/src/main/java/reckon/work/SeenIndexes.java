package reckon.work;

import java.util.LinkedHashMap;
import java.util.Optional;

/** The indexes that this process has used last, by their bundles' random names. A bundle never changes. */
final class SeenIndexes {
    static final SeenIndexes SHARED =
            new SeenIndexes(Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 50));

    private static final int OVERHEAD_BYTES = 160;

    private final LinkedHashMap<String, byte[]> indexes = new LinkedHashMap<>(16, 0.75f, true);
    private final long mostBytes;
    private long bytes;

    private SeenIndexes(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    synchronized Optional<byte[]> find(String bundle) {
        return Optional.ofNullable(indexes.get(bundle));
    }

    synchronized void add(String bundle, byte[] index) {
        if (indexes.putIfAbsent(bundle, index) == null) {
            bytes += index.length + OVERHEAD_BYTES;
        }
        while (bytes > mostBytes) {
            bytes -= indexes.pollFirstEntry().getValue().length + OVERHEAD_BYTES;
        }
    }
}
