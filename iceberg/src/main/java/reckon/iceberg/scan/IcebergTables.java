package reckon.iceberg.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import reckon.input.table.TableStore;
import reckon.input.table.Tables;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import reckon.plan.SourceSpec;
import reckon.plan.night.InputRecord;

/** Finds the metadata file of each table for one admission. A table that is named twice gets the same one. */
public final class IcebergTables implements Tables {
    private static final String CATALOG = "catalog";
    private static final String SNAPSHOT = "snapshot_from_id";
    private static final String SUFFIX = ".metadata.json";
    private static final Pattern VERSION = Pattern.compile("(?s).*/v?([0-9]{1,18})[^/]*");

    /** Without a catalog, a commit is the creation of the file with the next such name. */
    private static final Pattern SELF_COMMITTED = Pattern.compile("(?s).*/v[0-9]+(\\.gz)?\\.metadata\\.json");

    static {
        SnappyBlocks.register();
    }

    private final Supplier<Optional<InputRecord>> earlierInput;
    private final Map<String, String> byName = new HashMap<>();

    /** @param earlierInput what the run has pinned before, if it has. Its tables stay as they were then. */
    public IcebergTables(Supplier<Optional<InputRecord>> earlierInput) {
        this.earlierInput = earlierInput;
    }

    /** Whether it scans a table, and names neither a metadata file nor a snapshot. */
    public static boolean followsItsTable(SourceSpec spec) {
        return spec instanceof SourceSpec.Table
                && !spec.options().containsKey(SNAPSHOT)
                && !spec.globs().getFirst().endsWith(SUFFIX);
    }

    @Override
    public Snapshot open(String name, Map<String, String> options, TableStore store) {
        for (String option : options.keySet()) {
            if (!List.of(CATALOG, SNAPSHOT).contains(option)) {
                throw new ReckonException(
                        USAGE, "iceberg_scan has no option %s, only %s and %s.".formatted(option, CATALOG, SNAPSHOT));
            }
        }
        String catalog = options.get(CATALOG);
        String key = (catalog == null ? "" : catalog.toLowerCase(Locale.ROOT)) + ":" + name;
        String file = byName.computeIfAbsent(
                key,
                _ -> catalog == null && name.endsWith(SUFFIX)
                        ? name
                        : asBefore(
                                key,
                                () -> catalog == null
                                        ? currentIn(name, store)
                                        : RemoteCatalog.named(catalog, System.getenv())
                                                .metadataOf(name, store.root())));
        return TableSnapshot.read(store, key, file, options.get(SNAPSHOT));
    }

    private String asBefore(String key, Supplier<String> current) {
        InputRecord earlier = earlierInput.get().orElse(null);
        if (earlier == null) {
            return current.get();
        }
        if (!earlier.tables().isEmpty()) {
            return Objects.requireNonNullElseGet(earlier.tables().get(key), current);
        }
        // A run with a record of format 1 read one metadata file for each folder.
        String now = current.get();
        return latest(earlier.files().stream()
                        .map(InputRecord.File::path)
                        .filter(path -> path.endsWith(SUFFIX)
                                && Locations.folderOf(path).equals(Locations.folderOf(now))))
                .orElse(now);
    }

    private static String currentIn(String table, TableStore store) {
        String folder = table + "/metadata";
        List<String> all = store.list(folder);
        List<String> versions = Lists.filter(all, path -> path.endsWith(SUFFIX));
        if (versions.isEmpty()) {
            throw new ReckonException(
                    USAGE,
                    "%s under %s is no Iceberg table: it has no metadata/*%s."
                            .formatted(table, Mounts.of(store.root()), SUFFIX));
        }
        // A catalog's files are numbered too, but it writes one before it knows whether the commit succeeds.
        if (versions.stream().noneMatch(path -> path.matches("(?s).*/[0-9]{5,7}-[^/]*"))) {
            return latest(versions.stream().filter(SELF_COMMITTED.asMatchPredicate()))
                    .orElseThrow(() -> unknown(table));
        }
        String hint = folder + "/version-hint.text";
        String hinted = all.contains(hint) ? folder + "/" + new String(store.read(hint), UTF_8).strip() : "";
        return Stream.of(hinted, hinted + SUFFIX)
                .filter(versions::contains)
                // No catalog keeps the hint up to date, so it counts only while no other file could be current.
                .filter(file ->
                        versions.stream().allMatch(other -> other.equals(file) || versionOf(other) < versionOf(file)))
                .findFirst()
                .orElseThrow(() -> unknown(table));
    }

    private static ReckonException unknown(String table) {
        return new ReckonException(
                USAGE,
                ("Only its catalog knows which version of %1$s is current. Write iceberg_scan('NAMESPACE.TABLE', catalog = 'NAME'),"
                                + " or name the file, as in iceberg_scan('%1$s/metadata/FILE%2$s').")
                        .formatted(table, SUFFIX));
    }

    private static Optional<String> latest(Stream<String> paths) {
        return paths.max(Comparator.comparingLong(IcebergTables::versionOf));
    }

    private static long versionOf(String path) {
        Matcher version = VERSION.matcher(path);
        return version.matches() ? Long.parseLong(version.group(1)) : -1;
    }
}
