package reckon.transfer.lake;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.transfer.deliver.Changes;
import reckon.transfer.deliver.OldRows;
import reckon.transfer.deliver.Parcel;
import reckon.transfer.deliver.PublishedRun;

/** Finds the tables and records of a run's versions in one namespace, for one attempt. Each table is loaded once. */
final class LakeTables {
    private final RESTSessionCatalog catalog;
    private final SessionContext session;
    private final Namespace namespace;
    private final Parcel parcel;
    private final PublishedRun run;
    private final Map<String, Optional<LakeTable>> loaded = new LinkedHashMap<>();

    LakeTables(RESTSessionCatalog catalog, SessionContext session, Namespace namespace, Parcel parcel) {
        this.catalog = catalog;
        this.session = session;
        this.namespace = namespace;
        this.parcel = parcel;
        run = parcel.run;
    }

    Changes<LakeTable> changesFor(@Nullable OldRows oldRows, String address) throws IOException {
        Map<String, LakeTable> named = new LinkedHashMap<>();
        for (String name : parcel.tables) {
            named.put(
                    name,
                    find(name)
                            .orElseThrow(() -> new ReckonException(
                                    USAGE,
                                    "%s has no table %s. Create it there, or choose others with --table."
                                            .formatted(address, name))));
        }
        if (oldRows != OldRows.DELETE) {
            return new Changes<>(parcel, oldRows, named, List.of());
        }
        List<String> recorded = named.values().stream()
                .flatMap(table -> table.recordedNames().stream())
                .toList();
        for (String name : Lists.join(run.tablesOfAllVersions(), recorded)) {
            // Only the tables that the run no longer has must be seen. The others are left out by --table.
            (run.tables().contains(name) ? unlessForbidden(name) : find(name))
                    .filter(this::isOfThisCluster)
                    .ifPresent(table -> named.put(name, table));
        }
        // A table that was renamed in the lake has taken its records along.
        List<LakeTable> others = listed().stream()
                .flatMap(name -> unlessForbidden(name).stream())
                .filter(table -> !table.records().isEmpty() && isOfThisCluster(table))
                .toList();
        return new Changes<>(parcel, oldRows, named, others);
    }

    /** A table that gets no rows may be another cluster's, with the same keys. */
    private boolean isOfThisCluster(LakeTable table) {
        return table.records().stream().noneMatch(record -> record.isNamesakeOf(run));
    }

    /** Empty if the catalog lists no tables, or not for this client. */
    private List<String> listed() {
        try {
            return catalog.listTables(session, namespace).stream()
                    .map(TableIdentifier::name)
                    .sorted()
                    .toList();
        } catch (ForbiddenException | NoSuchNamespaceException absent) {
            return List.of();
        }
    }

    private Optional<LakeTable> unlessForbidden(String name) {
        try {
            return find(name);
        } catch (ForbiddenException _) {
            return Optional.empty();
        }
    }

    /** By its name as it is, or else in lower case. */
    private Optional<LakeTable> find(String name) {
        return load(name).or(() -> load(name.toLowerCase(Locale.ROOT)));
    }

    /** A catalog may give one table for several spellings. */
    private Optional<LakeTable> load(String name) {
        if (!loaded.containsKey(name)) {
            TableIdentifier identifier = TableIdentifier.of(namespace, name);
            try {
                LakeTable table = new LakeTable(identifier, catalog.loadTable(session, identifier), run);
                loaded.put(
                        name,
                        loaded.values().stream()
                                .flatMap(Optional::stream)
                                .filter(table::isSameAs)
                                .findFirst()
                                .or(() -> Optional.of(table)));
            } catch (NoSuchTableException | NoSuchNamespaceException absent) {
                loaded.put(name, Optional.empty());
            }
        }
        return loaded.getOrDefault(name, Optional.empty());
    }
}
