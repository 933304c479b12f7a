package reckon.iceberg.catalog;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import reckon.input.pin.PublishedFile;
import reckon.plan.ReckonException;
import reckon.warehouse.Warehouse;

/**
 * The namespaces of a warehouse, for one term of a leader. They are kept there, so they outlast the ledger. Any thread
 * may call, and every call blocks.
 */
public final class Namespaces {
    private final Warehouse warehouse;
    private final String address;
    private final Ledger ledger;
    private final Definitions definitions;
    private final Map<Namespace, HistoryLog> logs = new ConcurrentHashMap<>();

    public Namespaces(Warehouse warehouse, String address, Ledger ledger) {
        this.warehouse = warehouse;
        this.address = address;
        this.ledger = ledger;
        definitions = new Definitions(warehouse);
    }

    /** A repeat changes nothing. */
    public void create(String name, String pattern) {
        Namespace wanted = Namespace.of(name, pattern);
        ledger.requireOwnWarehouse();
        definitions.create(wanted);
        definitions.find(name).filter(found -> !found.pattern().equals(pattern)).ifPresent(other -> {
            throw new ReckonException(
                    USAGE,
                    "The namespace %s exists, with the pattern '%s'. Drop it first, or use another name."
                            .formatted(name, other.pattern()));
        });
    }

    /** What tells a namespace, even a damaged one, from every other that has had its name. Empty if there is none. */
    public Optional<String> identityOf(String name) {
        ledger.requireOwnWarehouse();
        return definitions
                .standing(name)
                .flatMap(turn -> definitions
                        .records()
                        .parse(
                                turn.record(),
                                in -> UUID.nameUUIDFromBytes(in.readAllBytes()).toString()));
    }

    /** Returns whether it existed. No run is touched. */
    public boolean drop(String name) {
        ledger.requireOwnWarehouse();
        Optional<Definitions.Turn> definition = definitions.standing(name);
        if (definition.isEmpty()) {
            return false;
        }
        Optional<HistoryLog> log = definitions
                .unlessDamaged(name)
                .filter(_ -> definitions.standing(name).equals(definition))
                .map(this::logOf);
        definitions.drop(definition.get());
        logs.keySet().removeIf(namespace -> namespace.name().equals(name));
        try {
            definitions.records().delete(definition.get().record());
            log.ifPresent(HistoryLog::deleteAll);
        } catch (ReckonException _) {
            // It is dropped, and nothing reads what is left. A store may forbid deletions.
        }
        return true;
    }

    /** Gives each namespace a snapshot of what is published now, with all of its files. One that fails hides no other. */
    public List<NamespaceStatus> refresh() {
        return names().stream().flatMap(name -> refresh(name).stream()).toList();
    }

    private Optional<NamespaceStatus> refresh(String name) {
        Optional<HistoryLog> found = Optional.empty();
        try {
            found = find(name);
            return found.map(HistoryLog::whole);
        } catch (ReckonException e) {
            String pattern = found.map(log -> log.namespace().pattern()).orElse("");
            return Optional.of(NamespaceStatus.failing(name, pattern, e.getMessage()));
        }
    }

    /**
     * Makes each damaged copy of a sound run again.
     *
     * @param areSound reads files whole, and compares them with their checksums
     */
    public void checkCopies(String runId, String key, Predicate<List<PublishedFile>> areSound) {
        names().stream()
                .flatMap(name -> definitions.unlessDamaged(name).stream())
                .forEach(namespace -> logOf(namespace).copies().check(runId, key, areSound));
    }

    /** Deletes the metadata of expired snapshots. */
    public void sweep() {
        logs.values().forEach(HistoryLog::sweep);
    }

    List<String> names() {
        return definitions.names();
    }

    /** Empty also if its record is damaged. */
    Optional<String> patternOf(String name) {
        return definitions.unlessDamaged(name).map(Namespace::pattern);
    }

    Optional<HistoryLog> find(String name) {
        return definitions.find(name).map(this::logOf);
    }

    private HistoryLog logOf(Namespace namespace) {
        return logs.computeIfAbsent(namespace, _ -> new HistoryLog(namespace, warehouse, address, ledger));
    }
}
