package reckon.transfer.lake;

import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.UNREACHABLE;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.s3.S3Store;
import reckon.transfer.deliver.Changes;
import reckon.transfer.deliver.OldRows;
import reckon.transfer.deliver.Parcel;
import reckon.transfer.deliver.Target;

/**
 * A namespace of a REST catalog. All tables change in one commit, on condition that none has a new snapshot. If one has,
 * the records are read again, since that snapshot may be another attempt's.
 */
public final class LakeTarget implements Target {
    private static final int MOST_CONFLICTS = 10;

    private final String address;
    private final String name;
    private final Namespace namespace;
    private final Map<String, String> settings = new HashMap<>();
    private final LakeFiles lake;
    private final @Nullable OldRows oldRows;
    private final SessionContext session = SessionContext.createEmpty();

    /** @param environment names the catalog as it does for {@code iceberg_scan} */
    public LakeTarget(
            String address, Map<String, String> environment, Supplier<S3Store> store, @Nullable OldRows oldRows) {
        Matcher parts =
                Pattern.compile("iceberg://(\\w+)/([^/.]+(?:\\.[^/.]+)*)").matcher(address);
        if (!parts.matches()) {
            throw new ReckonException(USAGE, "a lake is named as iceberg://CATALOG/NAMESPACE");
        }
        this.address = address;
        this.oldRows = oldRows;
        name = parts.group(1);
        namespace = Namespace.of(parts.group(2).split("\\."));
        lake = new LakeFiles(store);
        String variable = "RECKON_CATALOG_" + name.toUpperCase(Locale.ROOT) + "_";
        for (String setting : List.of("uri", "token", "warehouse")) {
            String value = environment
                    .getOrDefault(variable + setting.toUpperCase(Locale.ROOT), "")
                    .strip();
            if (!value.isEmpty()) {
                settings.put(setting, value);
            }
        }
        if (!settings.getOrDefault("uri", "").matches("https?://\\S+")) {
            throw new ReckonException(
                    USAGE, "There is no catalog '%s'. Give its URL in %sURI.".formatted(name, variable));
        }
        settings.put("rest.auth.type", settings.containsKey("token") ? "oauth2" : "none");
        settings.put("token-refresh-enabled", "false");
        settings.put("rest-metrics-reporting-enabled", "false");
        settings.put("rest.client.connection-timeout-ms", "30000");
        settings.put("rest.client.socket-timeout-ms", "120000");
    }

    public static boolean matches(String target) {
        return target.startsWith("iceberg://");
    }

    @Override
    public Receipt take(Parcel parcel) throws IOException {
        OldRows.require(oldRows, parcel);
        try (RESTSessionCatalog catalog = new RESTSessionCatalog(
                config -> HTTPClient.builder(config)
                        .uri(config.get("uri"))
                        .withHeaders(RESTUtil.configHeaders(config))
                        .build(),
                (_, _) -> lake)) {
            catalog.initialize(name, settings);
            Map<List<Object>, List<DataFile>> written = new HashMap<>();
            for (int conflicts = 0; ; conflicts++) {
                try {
                    return attempt(catalog, parcel, written);
                } catch (CommitFailedException e) {
                    if (conflicts == MOST_CONFLICTS) {
                        throw e;
                    }
                }
            }
        } catch (NotAuthorizedException | ForbiddenException e) {
            throw new ReckonException(USAGE, address + ": " + e.getMessage(), e);
        } catch (BadRequestException | ValidationException | NotFoundException | NoSuchTableException e) {
            throw new ReckonException(DATA, address + ": " + e.getMessage(), e);
        } catch (RESTException | CommitStateUnknownException | CommitFailedException e) {
            String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
            throw new ReckonException(
                    UNREACHABLE, address + ": " + cause + "\nRepeat the command, which does nothing twice.", e);
        }
    }

    /** @param written by earlier attempts, for each {@link LakeTable#shape} */
    private Receipt attempt(RESTSessionCatalog catalog, Parcel parcel, Map<List<Object>, List<DataFile>> written)
            throws IOException {
        Changes<LakeTable> changes = new LakeTables(catalog, session, namespace, parcel).changesFor(oldRows, address);
        List<LakeTable> changed = Lists.distinct(Lists.join(
                Lists.map(changes.deletions, Changes.Deletion::table), List.copyOf(changes.lacking.values())));
        changed.forEach(table -> table.requireWritable(lake));
        Map<LakeTable, LakeWriter> writers = new LinkedHashMap<>();
        for (var next : changes.lacking.entrySet()) {
            writers.put(
                    next.getValue(),
                    new LakeWriter(parcel, next.getKey(), next.getValue().table()));
        }
        changes.deletions.forEach(old -> old.table().delete(old.record()));
        for (var next : writers.entrySet()) {
            List<DataFile> files = written.get(next.getKey().shape());
            if (files == null) {
                files = next.getValue().write(lake);
                written.put(next.getKey().shape(), files);
            }
            next.getKey().append(files, oldRows);
        }
        parcel.report("committing");
        commit(catalog, changed);
        return changes.receipt();
    }

    private void commit(RESTSessionCatalog catalog, List<LakeTable> tables) {
        try {
            if (tables.size() > 1) {
                catalog.commitTransaction(session, Lists.map(tables, LakeTable::commit));
            } else {
                tables.forEach(LakeTable::commitAlone);
            }
        } catch (UnsupportedOperationException e) {
            throw new ReckonException(
                    USAGE,
                    tables.size() > 1
                            ? ("%s cannot commit several tables together, and this delivery changes %s. Deliver one at a time with"
                                            + " --table, first those that only an earlier version has. Nothing was delivered.")
                                    .formatted(address, String.join(", ", Lists.map(tables, LakeTable::toString)))
                            : address + " takes no commits",
                    e);
        }
    }

    @Override
    public String toString() {
        return address;
    }
}
