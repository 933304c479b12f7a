package reckon.transfer.deliver;

import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;

/**
 * A run that stands, as its cluster describes it.
 *
 * @param earlier the run that it corrects, then the one which that corrected, and so on
 */
public record PublishedRun(String key, String id, List<Version> earlier, List<File> files) {
    public record Version(String key, String id, List<String> tables) {}

    /** @param crc32c null if an early release wrote it */
    public record File(
            String table,
            String location,
            long rows,
            @Nullable Integer crc32c) {}

    public SortedSet<String> tables() {
        return new TreeSet<>(Lists.map(files, File::table));
    }

    /** Its own come first. */
    public List<String> tablesOfAllVersions() {
        return Stream.concat(tables().stream(), earlier.stream().flatMap(version -> version.tables.stream()))
                .distinct()
                .toList();
    }

    /** The keys of its earlier versions. */
    public List<String> replaces() {
        return Lists.map(earlier, Version::key);
    }

    /** Of all versions. */
    List<String> keys() {
        return Lists.join(List.of(key), replaces());
    }

    /** Empty if no version has the key. */
    Optional<String> idOf(String wanted) {
        return wanted.equals(key)
                ? Optional.of(id)
                : earlier.stream()
                        .filter(version -> version.key.equals(wanted))
                        .map(Version::id)
                        .findFirst();
    }

    /** In the order given, or all of its own if none is. A name may be that of a table which only an earlier version has. */
    public List<String> choose(List<String> names) {
        return names.isEmpty()
                ? List.copyOf(tables())
                : names.stream().map(this::table).distinct().toList();
    }

    private String table(String name) {
        return tablesOfAllVersions().stream()
                .filter(Spelling.like(name))
                .findFirst()
                .orElseThrow(() -> lacks(name));
    }

    ReckonException lacks(String table) {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                "Run '%s' has no table %s. It has %s.".formatted(key, table, String.join(", ", tables())));
    }

    List<File> filesOf(String table) {
        return files.stream().filter(file -> file.table().equals(table)).toList();
    }

    public long rowsOf(String table) {
        return filesOf(table).stream().mapToLong(File::rows).sum();
    }
}
