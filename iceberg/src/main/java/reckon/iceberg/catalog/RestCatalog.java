package reckon.iceberg.catalog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import reckon.plan.Lists;
import reckon.s3.S3Address;
import reckon.s3.S3Settings;

/**
 * The reading part of Iceberg's REST protocol. {@code NAME@PIN} is a namespace as of the snapshot of that id or tag.
 *
 * @param keyPrefix it has only the namespaces whose patterns begin so
 */
public record RestCatalog(Namespaces namespaces, String warehouse, String keyPrefix) {
    private static final String PIN = "@";
    private static final String NO_NAMESPACE = "NoSuchNamespaceException";
    private static final String NO_TABLE = "NoSuchTableException";

    /** Clients refuse whatever is not listed, so they neither commit nor report metrics. */
    private static final List<String> ENDPOINTS = List.of(
            "GET /v1/{prefix}/namespaces",
            "GET /v1/{prefix}/namespaces/{namespace}",
            "GET /v1/{prefix}/namespaces/{namespace}/tables",
            "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}");

    /** @param body to be sent as JSON */
    public record Answer(int status, Object body) {
        public static Answer error(int status, String type, String message) {
            return new Answer(status, Map.of("error", Map.of("code", status, "type", type, "message", message)));
        }

        private static Answer of(Object body) {
            return new Answer(200, body);
        }
    }

    static String pinnedName(Namespace namespace, History history) {
        return namespace.name() + PIN + history.current().id();
    }

    /** It tells readers where the store is. They bring their own credentials. */
    public Answer config() {
        Map<String, String> defaults = new TreeMap<>();
        if (S3Address.matches(warehouse)) {
            S3Settings store = S3Settings.from(System.getenv());
            defaults.put("client.region", store.region());
            if (!store.gateways().isEmpty()) {
                defaults.put("s3.endpoint", store.gateways().getFirst().toString());
                defaults.put("s3.path-style-access", "true");
            }
        }
        return Answer.of(Map.of("defaults", defaults, "overrides", Map.of(), "endpoints", ENDPOINTS));
    }

    /** @param parent empty for the top, which has them all */
    public Answer namespacesIn(String parent) {
        return parent.isEmpty()
                ? Answer.of(Map.of("namespaces", Lists.map(Lists.filter(namespaces.names(), this::has), List::of)))
                : in(parent, NO_NAMESPACE, (_, _) -> Answer.of(Map.of("namespaces", List.of())));
    }

    public Answer namespace(String name) {
        return in(name, NO_NAMESPACE, (log, history) -> {
            Map<String, String> properties =
                    Map.of("pattern", log.namespace().pattern(), "pinned", pinnedName(log.namespace(), history));
            return Answer.of(Map.of("namespace", List.of(name), "properties", properties));
        });
    }

    public Answer tables(String name) {
        return in(name, NO_NAMESPACE, (_, history) -> {
            List<?> identifiers = history.tables().values().stream()
                    .map(table -> Map.of("namespace", List.of(name), "name", table))
                    .toList();
            return Answer.of(Map.of("identifiers", identifiers));
        });
    }

    /** Spark tries {@code invoices.snapshots} as a table of a namespace first, and goes on only after this error. */
    public Answer table(String name, String table) {
        return in(name, NO_TABLE, (log, history) -> {
            if (!history.tables().containsKey(History.fold(table))) {
                return Answer.error(404, NO_TABLE, "No run of %s has a table %s.".formatted(name, table));
            }
            try {
                return Answer.of(ServedTable.load(log, history, History.fold(table)));
            } catch (RefusedTable e) {
                return Answer.error(
                        422, "RefusedTableException", "%s.%s is not served. %s".formatted(name, table, e.reason()));
            }
        });
    }

    private boolean has(String name) {
        return keyPrefix.isEmpty()
                || namespaces
                        .patternOf(name)
                        .filter(pattern -> pattern.startsWith(keyPrefix))
                        .isPresent();
    }

    private Answer in(String name, String absent, BiFunction<HistoryLog, History, Answer> answer) {
        String[] parts = name.split(PIN, 2);
        HistoryLog log = has(parts[0]) ? namespaces.find(parts[0]).orElse(null) : null;
        if (log == null) {
            return Answer.error(404, absent, "There is no namespace " + parts[0] + ".");
        }
        History current = log.mended();
        History history = parts.length == 1 ? current : current.at(parts[1]).orElse(null);
        return history == null
                ? Answer.error(404, absent, "%s has no snapshot %s, or it has expired.".formatted(parts[0], parts[1]))
                : answer.apply(log, history);
    }
}
