package reckon.iceberg.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * @param pinned the name under which readers find the current snapshot, also once there are later ones
 * @param tables those that are served
 * @param refused why each of the others is not
 * @param problem why nothing is served, or not all
 */
public record NamespaceStatus(
        String name,
        String pattern,
        @Nullable String pinned,
        int runs,
        List<String> tables,
        SortedMap<String, String> refused,
        @Nullable String problem) {
    static NamespaceStatus of(HistoryLog log, History history, @Nullable String problem) {
        Namespace namespace = log.namespace();
        List<String> tables = new ArrayList<>();
        SortedMap<String, String> refused = new TreeMap<>();
        history.tables().forEach((table, spelling) -> {
            try {
                ServedTable.check(log, history, table);
                tables.add(spelling);
            } catch (RefusedTable e) {
                refused.put(spelling, e.reason());
            }
        });
        String pinned = RestCatalog.pinnedName(namespace, history);
        return new NamespaceStatus(
                namespace.name(),
                namespace.pattern(),
                pinned,
                history.standing().size(),
                tables,
                refused,
                problem);
    }

    static NamespaceStatus failing(String name, String pattern, String problem) {
        return new NamespaceStatus(name, pattern, null, 0, List.of(), new TreeMap<>(), problem);
    }
}
