package reckon.iceberg.catalog;

import java.util.List;
import java.util.Optional;
import reckon.plan.Lists;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/** The namespaces that a warehouse has on record. Every call blocks. */
public record Definitions(Records records) {
    public Definitions(Warehouse warehouse) {
        this(warehouse.records().within("namespaces"));
    }

    /** What each namespace reads under {@code published/}. A damaged one serves nothing. */
    public List<PublishedPath> paths() {
        return names().stream()
                .flatMap(name -> unlessDamaged(name).stream())
                .map(Namespace::path)
                .toList();
    }

    List<String> names() {
        return Lists.filter(records.names(""), Namespace::isName);
    }

    Optional<Namespace> unlessDamaged(String name) {
        try {
            return find(name);
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            return Optional.empty();
        }
    }

    Optional<Namespace> find(String name) {
        return Namespace.isName(name)
                ? records.parse(
                        name,
                        in -> Namespace.FORMAT.unpack(in.readAllBytes(), Namespace.class, records.locationOf(name)))
                : Optional.empty();
    }
}
