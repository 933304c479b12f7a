package reckon.iceberg.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.plan.PublishedPath;
import reckon.plan.ReckonException;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/**
 * The namespaces that a warehouse has on record. Every call blocks.
 *
 * <p>A store may carry out a request at any later time, so no record's name is used twice. {@code NAME} defines a namespace,
 * {@code NAME.1} drops it, {@code NAME.2} defines the next, and so on. The highest counts.
 */
public record Definitions(Records records) {
    private static final Pattern RECORD = Pattern.compile("(\\w+)(?:\\.([1-9]\\d{0,8}))?");

    record Turn(String name, int number) {
        boolean defines() {
            return number % 2 == 0;
        }

        Turn next() {
            return new Turn(name, number + 1);
        }

        String record() {
            return number == 0 ? name : name + "." + number;
        }
    }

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
        return latest("").values().stream()
                .filter(Turn::defines)
                .map(Turn::name)
                .toList();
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
        return standing(name)
                .flatMap(turn -> records.parse(
                        turn.record(),
                        in -> Namespace.FORMAT.unpack(
                                in.readAllBytes(), Namespace.class, records.locationOf(turn.record()))));
    }

    /** Empty if the name is free. */
    Optional<Turn> standing(String name) {
        return latestOf(name).filter(Turn::defines);
    }

    /** Does nothing if its name is taken. */
    void create(Namespace namespace) {
        Turn next = latestOf(namespace.name()).map(Turn::next).orElse(new Turn(namespace.name(), 0));
        if (next.defines()) {
            var _ = records.create(next.record(), Namespace.FORMAT.pack(namespace));
        }
    }

    void drop(Turn definition) {
        var _ = records.create(definition.next().record(), new byte[0]);
    }

    private Optional<Turn> latestOf(String name) {
        return Namespace.isName(name) ? Optional.ofNullable(latest(name).get(name)) : Optional.empty();
    }

    private SortedMap<String, Turn> latest(String prefix) {
        SortedMap<String, Turn> turns = new TreeMap<>();
        for (String record : records.names(prefix)) {
            Matcher parts = RECORD.matcher(record);
            if (parts.matches() && Namespace.isName(parts.group(1))) {
                Turn turn = new Turn(parts.group(1), parts.group(2) == null ? 0 : Integer.parseInt(parts.group(2)));
                turns.merge(turn.name(), turn, BinaryOperator.maxBy(Comparator.comparingInt(Turn::number)));
            }
        }
        return turns;
    }
}
