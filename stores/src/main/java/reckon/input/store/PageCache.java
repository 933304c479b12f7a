package reckon.input.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import reckon.plan.Column;
import reckon.plan.Source;

/** Tells whether a later scan could find this one's bytes in the operating system's cache. */
public final class PageCache {
    private static final String AVAILABLE = "MemAvailable:";
    /** So many files name nearly all machines, unless the input is far beyond their memory anyway. */
    private static final int SAMPLED_FILES = 512;

    private PageCache() {}

    /** Whether one machine's share of these columns fits. */
    public static boolean canKeep(Source source, List<Column> columns) {
        return canKeep(source, columns, availableBytes());
    }

    static boolean canKeep(Source source, List<Column> columns, long roomBytes) {
        long bytes = columns.stream()
                .mapToLong(column -> source.storedBytes(column.name()))
                .sum();
        return bytes <= roomBytes || bytes / Math.max(1, machinesOf(source)) <= roomBytes;
    }

    private static long machinesOf(Source source) {
        return source.files().stream()
                .limit(SAMPLED_FILES)
                .flatMap(file -> file.holders().stream())
                .distinct()
                .count();
    }

    /** Only Linux says. The JDK's figure for free memory leaves out what the cache already has. */
    private static long availableBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/meminfo")).stream()
                    .filter(line -> line.startsWith(AVAILABLE))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        } catch (IOException _) {
            return Long.MAX_VALUE;
        }
    }
}
