package reckon.transfer.deliver;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/**
 * A run that stands, as its cluster describes it.
 *
 * @param replaces the key that it corrects, then the key which that corrected, and so on
 */
public record PublishedRun(String key, String id, List<String> replaces, List<File> files) {
    /** @param crc32c null if an early release wrote it */
    public record File(
            String table,
            String location,
            long rows,
            @Nullable Integer crc32c) {}

    public SortedSet<String> tables() {
        return new TreeSet<>(Lists.map(files, File::table));
    }

    public boolean has(String table) {
        return tables().stream().anyMatch(table::equalsIgnoreCase);
    }

    /** In the order given, or all if none is. */
    List<String> choose(List<String> names) {
        return names.isEmpty()
                ? List.copyOf(tables())
                : names.stream().map(this::table).distinct().toList();
    }

    private String table(String name) {
        return tables().stream()
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.USAGE,
                        "Run '%s' has no table %s. It has %s.".formatted(key, name, String.join(", ", tables()))));
    }

    List<File> filesOf(String table) {
        return files.stream().filter(file -> file.table().equals(table)).toList();
    }

    public long rowsOf(String table) {
        return filesOf(table).stream().mapToLong(File::rows).sum();
    }
}
